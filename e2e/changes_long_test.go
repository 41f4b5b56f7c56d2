package e2e

import (
	"bytes"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestTheFeedHasEveryDeleteOfALongBatch(t *testing.T) {
	lengthy.Test(t)
	const commits, records = 12, 16
	ctx := begin(t)
	c := ownCluster(t, t.TempDir())
	client := open(ctx, t, c.profile())
	valueOf := func(name string) []byte { return bytes.Repeat([]byte(name), 64<<10/len(name)) }
	deletes := make([][]lockledger.Step, commits)
	for n := range deletes {
		var puts []lockledger.Step
		for i := range records {
			name := fmt.Sprintf("large/%d/%d", n, i)
			puts, deletes[n] = append(puts, lockledger.Put(name, valueOf(name))), append(deletes[n], lockledger.Delete(name))
		}
		_, err := client.Apply(ctx, puts...)
		must(t, err)
	}
	cursor, err := client.Cursor(ctx)
	must(t, err)
	var together errgroup.Group
	for _, steps := range deletes {
		together.Go(func() error {
			_, err := client.Apply(ctx, steps...)
			return err
		})
	}
	must(t, together.Wait())
	for range 2 {
		deleted := 0
		for commit, err := range client.Changes(ctx, "large/", cursor, lockledger.UntilNow()) {
			must(t, err)
			for _, w := range commit.Writes {
				if deleted++; w.New != nil || !bytes.Equal(w.Old, valueOf(w.Name)) {
					t.Fatalf("%s comes with other values", w.Name)
				}
			}
		}
		if deleted != commits*records {
			t.Fatalf("%d deletes came", deleted)
		}
		c.kill(t, allWitnesses...)
		c.start(t, allWitnesses...)
	}
}
