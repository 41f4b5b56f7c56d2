package lockledger_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger"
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
