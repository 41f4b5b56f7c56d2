package follow_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func (a *archived) Runs(shard uint16, f func(*ledger.Ledger, follow.Source) error) error {
	return f(ledger.New(a.File, shard), a.stretches[shard].After(0))
}

// The two shards make their batches in step, and no transfer ties them together.
func TestTheCutBeforeABatchKeepsTheShardsInStepWhenAllClocksJump(t *testing.T) {
	a := newArchived(t)
	a.Disks[1].Now += int64(time.Millisecond)
	first := len(a.Disks[0].Batches) + 1
	for _, jump := range []time.Duration{0, 24 * time.Hour, -24 * time.Hour, -time.Hour, time.Hour} {
		a.pass(jump + 100*time.Millisecond)
		for range 20 {
			a.pass(100 * time.Millisecond)
		}
	}
	var batches []follow.BatchID
	for batch := first; batch <= len(a.Disks[0].Batches); batch++ {
		batches = append(batches, follow.BatchID{Shard: 0, Batch: uint64(batch)}, follow.BatchID{Shard: 1, Batch: uint64(batch)})
	}
	a.pass(100 * time.Millisecond) // so that each log reaches past the other's last batch
	cuts, err := follow.Scope{File: a.File, Archive: a}.CutsBefore(t.Context(), batches)
	if err != nil || len(cuts) != len(batches) {
		t.Fatalf("%d batches have %d cuts (%v)", len(batches), len(cuts), err)
	}
	for _, cut := range cuts {
		if apart := int(cut.Shards[0].Batch) - int(cut.Shards[1].Batch); cut.Shards[cut.Shard].Batch != cut.Batch-1 || apart < -1 || apart > 1 {
			t.Fatalf("the cut before %+v is %v", cut.BatchID, cut.CutID)
		}
	}
}

func TestABatchHasACutOnlyWhereTheWitnessesKeepEveryShardsLog(t *testing.T) {
	b := followtest.NewBank(t)
	for range 20 {
		for _, d := range b.Disks {
			d.Wait(100 * time.Millisecond)
		}
	}
	b.Show()
	b.Disks[1].Dropped = 10
	followtest.Serve(t, 3, b.Disks[:]...)
	cuts, err := follow.Scope{File: b.File, Member: b.Client(cluster.Reader, 0)}.CutsBefore(t.Context(), []follow.BatchID{{Batch: 5}, {Batch: 15}})
	if want := (&archived{Bank: b}).cutAt(14, 14).Cut; err != nil || len(cuts) != 1 || cuts[0].String() != want.String() {
		t.Errorf("got %v (%v), want only %v", cuts, err, want)
	}
}
