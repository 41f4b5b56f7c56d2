package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

func TestOnlyAPartialCommitIsPrintedAsOne(t *testing.T) {
	for _, partial := range []bool{false, true} {
		c := &changes.Commit{Cursor: "1-00", IDs: []string{"a", "b"}, Writes: []feed.Write{{Name: []byte("n")}}, Partial: partial}
		var shown struct{ Partial bool }
		if err := json.Unmarshal(appendCommitJSON(nil, c), &shown); err != nil || shown.Partial != partial {
			t.Errorf("%s: %v", appendCommitJSON(nil, c), err)
		}
		if text := string(appendCommit(nil, c)); strings.Contains(text, " partial\n") != partial {
			t.Error(text)
		}
	}
}
