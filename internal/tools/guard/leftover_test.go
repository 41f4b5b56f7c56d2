package guard

import (
	"os"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

func TestALongLookAtTheLeftoversDoesNotOutlastTheLock(t *testing.T) {
	link, other, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	defer other.Close()
	h := &holder{link: link, note: note{Until: shell.Now() + 3*tick, Grace: time.Minute}}
	returned, looked := make(chan struct{}), make(chan struct{}, 2)
	defer close(returned)
	drain(h, true, func() []leftover {
		select {
		case <-returned:
		case <-time.After(20 * time.Second):
			looked <- struct{}{}
		}
		return nil
	})
	if len(looked) > 0 {
		t.Error("it waited for the look")
	}
}
