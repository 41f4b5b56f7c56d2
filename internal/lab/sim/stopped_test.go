package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestARollingRestartOfWitnessesOpensNoEpoch(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 3})
	s, epoch := newSteady(w), w.Certified(0).Epoch
	for _, n := range append(w.Witnesses[:3:3], w.Witnesses[0], w.Witnesses[0]) { // each is needed while the next is away
		n.Stop()
		w.Run(300 * time.Millisecond)
		n.Start()
		w.Run(500 * time.Millisecond)
	}
	if s.check(t, 50*time.Millisecond); w.Certified(0).Epoch != epoch {
		t.Errorf("it took %d epochs", w.Certified(0).Epoch-epoch)
	}
	w.Witnesses[0].Kill()
	w.Witnesses[0].Start()
	if w.Run(time.Second); w.Certified(0).Epoch == epoch {
		t.Error("a witness that was killed goes by the last echo of the process before")
	}
}

func TestAWitnessThatWasStoppedEchoesOnlyAboveItsLastEcho(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 3})
	n, stopped := w.Witnesses[0], false
	var last wire.Position
	again := 0
	w.Tap(func(p *sim.Packet) {
		switch m, is := p.Message.(*wire.Echo); {
		case !is || p.From != n:
		case !stopped:
			last = wire.Position{Epoch: m.Epoch, Index: m.Index}
		case m.Epoch == last.Epoch && m.Index <= last.Index:
			again++
		}
	})
	// No batch is stored, so the leader keeps sending those that have been echoed.
	unheard := w.Drop(sim.Is[*wire.Echo])
	if !w.Until(time.Second, func() bool { return last.Index > n.Witness(0).Ledger.Tip().Index }) {
		t.Fatal("cannot stage: it echoes nothing")
	}
	n.Stop()
	stopped = true
	n.Start()
	w.Run(400 * time.Millisecond)
	if unheard.Remove(); again > 0 || !w.Settle(5*time.Second) {
		t.Errorf("it has sent %d echoes for places that it had echoed; healthy: %v", again, w.Healthy())
	}
}
