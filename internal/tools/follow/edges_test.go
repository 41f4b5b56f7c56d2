package follow_test

import (
	"testing"
	"time"
)

// The search for the first dropped write runs the ledger itself past the cut, and must leave no trace in it.
func TestTheLogAfterACutDoesNotChangeItsState(t *testing.T) {
	a := newArchived(t)
	first := len(a.Disks[0].Batches)
	a.Transfer(func(int) { a.pass(time.Millisecond) })
	a.pass(time.Millisecond)
	var next, later int // cuts whose first dropped write is in the next batch, or further on
	for home := first; home < len(a.Disks[0].Batches); home++ {
		for pin := first; pin < len(a.Disks[1].Batches); pin++ {
			got, err := a.restore(t, a.cutAt(home, pin))
			if err != nil {
				continue // it halves the transfer
			}
			ending := *a
			ending.stretches[0], ending.stretches[1] = a.stretches[0][:home], a.stretches[1][:pin]
			want, err := ending.restore(t, a.cutAt(home, pin))
			if err != nil {
				t.Fatal(err)
			}
			for shard, edge := range got.Edges {
				if err := got.Ledgers[shard].Matches(want.Ledgers[shard]); err != nil {
					t.Errorf("shard %d of the cut %v: %v", shard, got.ID, err)
				}
				if edge.Dropped != nil && edge.Dropped.Batch == edge.Batch+1 {
					next++
				} else if edge.Dropped != nil {
					later++
				}
			}
		}
	}
	if next == 0 || later == 0 {
		t.Errorf("the first dropped write was in the next batch %d times, and later %d times", next, later)
	}
}
