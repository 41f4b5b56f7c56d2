package lockledger_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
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

// Readers that start together share their search for the present.
func TestEachOfACrowdOfReadersStartsAtItsOwnCall(t *testing.T) {
	t.Parallel()
	c := lockledgertest.Client(t)
	var readers sync.WaitGroup
	for n := range 12 {
		readers.Go(func() {
			name := fmt.Sprintf("own/%02d", n)
			for range n + 1 {
				if _, err := c.Apply(t.Context(), lockledger.Add(name, 1)); err != nil {
					t.Error(err)
				}
			}
			feed := c.Changes(t.Context(), name, "", lockledger.UntilNow())
			time.Sleep(time.Second) // a start is only as exact as a few round trips
			_, err := c.Apply(t.Context(), lockledger.Put(name, []byte("later")))
			var got []string
			for commit, failure := range feed {
				if err = errors.Join(err, failure); failure == nil {
					got = append(got, string(commit.Writes[0].New))
				}
			}
			if err != nil || !slices.Equal(got, []string{"later"}) {
				t.Errorf("the feed of %s has %q (%v)", name, got, err)
			}
		})
	}
	readers.Wait()
}
