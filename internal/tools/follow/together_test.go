package follow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// inTurn writes in shard 1 and, once the clocks have gone on by step, in shard 0. It returns the batches of the two writes.
func inTurn(t *testing.T, step time.Duration) (_ *archived, late, early int) {
	a := newArchived(t)
	a.pass(time.Millisecond)
	a.Put(1, 8, a.Names[1], "after")
	early = len(a.Disks[1].Batches)
	a.pass(step)
	a.Put(0, 8, a.Names[0], "after")
	late = len(a.Disks[0].Batches)
	a.pass(time.Second)
	a.pass(time.Second)
	return a, late, early
}

func TestACutThatKeepsAWriteAndDropsAnEarlierOneIsRefused(t *testing.T) {
	for _, step := range []time.Duration{3 * time.Second, time.Millisecond, -time.Hour} {
		a, late, early := inTurn(t, step)
		_, err := a.restore(t, a.cutAt(late, early-1))
		if got := a.sides(t, err); !slices.Equal(got, [][2]string{before, after}) {
			t.Errorf("after %v, the cuts that are offered have %q: %v", step, got, err)
		}
		if _, err := a.restore(t, a.cutAt(late-1, early)); err != nil {
			t.Errorf("after %v, the cut between the writes: %v", step, err)
		}
	}
}

func TestACutMayDropAWriteThatWasSeenEarlierButAcknowledgedLater(t *testing.T) {
	a, late, early := inTurn(t, 10*time.Millisecond)
	s := a.stretches[1][early-1]
	seen := s.Settlement.Certificate.Signers[0].Seen
	for n := range 3 {
		followtest.Time(a.Disks[1].Log, s, n, func(uint64) wire.Handled { return wire.Handled{Seen: seen, Signed: seen + int64(20*time.Millisecond)} })
	}
	if _, err := a.restore(t, a.cutAt(late, early-1)); err != nil {
		t.Error(err)
	}
}

func TestTheEndOfAnArchiveIsNotTheEndOfTheLog(t *testing.T) {
	a, late, early := inTurn(t, 3*time.Second)
	scope, write := follow.Scope{File: a.File, Archive: a}, []follow.BatchID{{Batch: uint64(late)}}
	if cuts, err := scope.CutsBefore(t.Context(), write); err != nil || len(cuts) != 1 || cuts[0].Shards[1].Batch < uint64(early) {
		t.Errorf("with the whole archive, the cuts are %v (%v)", cuts, err)
	}
	a.stretches[1] = a.stretches[1][:early-1]
	if cuts, err := scope.CutsBefore(t.Context(), write); err != nil || len(cuts) != 0 {
		t.Errorf("without the other shard's log, the cuts are %v (%v)", cuts, err)
	}
	_, err := a.restore(t, a.cutAt(late, early-1))
	if got := a.sides(t, err); !slices.Equal(got, [][2]string{before}) {
		t.Errorf("the cuts that are offered have %q: %v", got, err)
	}
}

func TestWitnessesShowThatAnIdleShardHasNoLaterBatch(t *testing.T) {
	b := followtest.NewBank(t)
	a := &archived{Bank: b}
	a.pass(time.Millisecond)
	b.Disks[0].Wait(40 * time.Millisecond)
	a.keep(0)
	b.Show()
	followtest.Serve(t, 3, b.Disks[:]...)
	scope := follow.Scope{File: b.File, Archive: a, Member: b.Client(cluster.Reader, 0)}
	if cuts, err := scope.CutsBefore(t.Context(), []follow.BatchID{{Batch: b.Disks[0].Ledger.Tip().Index}}); err != nil || len(cuts) != 1 {
		t.Errorf("the cuts are %v (%v)", cuts, err)
	}
}
