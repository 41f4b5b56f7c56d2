package feed_test

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/feed"
)

const good = "1204-9f3c2a71d0b4e655_0-0000000000000000"

func TestACutHasOneSpelling(t *testing.T) {
	var id feed.CutID
	if err := id.UnmarshalText([]byte(good)); err != nil || id.String() != good || id.Shards[0].Batch != 1204 {
		t.Errorf("got %v (%v)", id, err)
	}
	for _, bad := range []string{"", "1204", good[:20], good + "_", good + "0", good + ".3", "0" + good, "+" + good, strings.ToUpper(good), "99999999999999999999-9f3c2a71d0b4e655"} {
		if id.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q is taken for %v", bad, id)
		}
	}
}

func TestACursorHasOneSpelling(t *testing.T) {
	var c feed.Cursor
	for _, text := range []string{good, good + ".3", good + ".3-1"} {
		if err := c.UnmarshalText([]byte(text)); err != nil || c.String() != text {
			t.Errorf("%q gives %v (%v)", text, c, err)
		}
	}
	for _, end := range []string{".", ".0", ".03", ".3-0", ".3-2", ".0-1", ".-1", ".3.4", ".4294967296", "\n"} {
		if c.UnmarshalText([]byte(good+end)) == nil {
			t.Errorf("%q is taken for %v", good+end, c)
		}
	}
}
