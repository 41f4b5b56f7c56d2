package hold_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// relayBundle has a new gateway relay a bundle of one frame.
func (w *witness) relayBundle(f wire.Frame) wire.Frame {
	g := w.Open(100, w.Client(cluster.Gateway, 0))
	w.holds(0, g.Frame())
	bundle := g.Bundle(f)
	w.relay(g, bundle)
	return bundle
}

func TestABundleHoldsBatchesWhateverIsInIt(t *testing.T) {
	w := newWitness(t)
	bundle := w.relayBundle(w.Worker(1).Frame())
	if !w.holds(late) || !w.holds(100*time.Millisecond) || w.holds(1, bundle) {
		t.Error("the bundle does not hold the batches before it, or holds its own")
	}
}

func TestABundleIsOfferedWholeOnceALaterFramePassesIt(t *testing.T) {
	w := newWitness(t)
	w.relayBundle(w.Worker(1).Frame(write(1)))
	if w.holds(late); len(w.offered) > 0 {
		t.Fatal("a leader that is merely slow is sent the whole bundle")
	}
	if w.holds(1, w.Worker(2).Raw(w.Log.Now+int64(late), nil)); len(w.offered) != 1 {
		t.Errorf("the bundle is offered %d times", len(w.offered))
	}
}

func TestALeaderIsBlamedForABundleOnlyFromItsWholeOffer(t *testing.T) {
	w := newWitness(t)
	w.relayBundle(w.Worker(1).Frame(write(1)))
	for want := range 2 {
		w.holds(hold.Patience + 100*time.Millisecond)
		if w.rule.Judge(w.now); w.records != want || len(w.offered) == 0 {
			t.Fatalf("after %d s there are %d records and %d whole offers", want+1, w.records, len(w.offered))
		}
	}
}

func TestABundleWithAFalseFrameIsClosedAndBlamesNoLeader(t *testing.T) {
	w := newWitness(t)
	forged := w.Worker(1).Frame(write(1))
	forged.Signature[0]++
	w.relayBundle(forged)
	if w.holds(25*time.Millisecond) || !w.hungUp || w.reports != 1 {
		t.Error("it still holds batches, or its gateway keeps the link or goes unreported")
	}
	w.holds(3 * hold.Patience)
	if w.rule.Judge(w.now); w.records > 0 {
		t.Error("the leader is blamed")
	}
}
