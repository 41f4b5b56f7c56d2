package lockledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/lockledgertest"
)

func TestChangesStartAtTheCallAndNotAtTheLoop(t *testing.T) {
	t.Parallel()
	c := lockledgertest.Client(t)
	feed := c.Changes(t.Context(), "", "", lockledger.UntilNow())
	time.Sleep(time.Second) // a start is only as exact as a few round trips
	if _, err := c.Apply(t.Context(), lockledger.Add("a", 1)); err != nil {
		t.Fatal(err)
	}
	commits := 0
	for _, err := range feed {
		if commits++; err != nil {
			t.Fatal(err)
		}
	}
	if commits != 1 {
		t.Errorf("the feed has %d commits", commits)
	}
}

// Witnesses that know of no reader keep only 8 MiB.
func TestALateLoopGetsNoGap(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := lockledgertest.Client(t)
	feed := c.Changes(t.Context(), "acct/", "", lockledger.UntilNow())
	time.Sleep(2 * time.Second)
	for n := range 200 {
		if _, err := c.Apply(t.Context(), lockledger.Put(fmt.Sprint("large/", n%4), make([]byte, 60<<10))); err != nil {
			t.Fatal(err)
		}
	}
	for _, err := range feed {
		if err != nil {
			t.Fatal(err)
		}
	}
}
