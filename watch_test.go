package lockledger

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/feed"
)

func TestAWatchBringsBackNoForgottenValue(t *testing.T) {
	w, yielded := watched{name: "order"}, ""
	for _, next := range []feed.Write{
		{Version: unwritten},
		{Version: unwritten + 2}, // other names have been forgotten
		{New: []byte("open"), Version: 3},
		{New: []byte("open"), Version: 3},
		{Version: unwritten + 5},              // it was approved, deleted and forgotten
		{New: []byte("approved"), Version: 4}, // which a witness had sent before it hung
		{Version: 5},
		{New: []byte("again"), Version: 6},
	} {
		if write, isNew := w.take(&next); isNew {
			yielded += fmt.Sprintf("%s>%s@%d ", write.Old, write.New, write.Version)
		}
	}
	if want := ">@0 >open@3 open>@0 >again@6 "; yielded != want {
		t.Errorf("it yields %q, want %q", yielded, want)
	}
}
