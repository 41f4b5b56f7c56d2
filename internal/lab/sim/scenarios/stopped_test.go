package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAWitnessThatWasStoppedEchoesOnlyAboveItsLastEcho(t *testing.T) {
	w := newWorld(t, sim.Config{Witnesses: 3})
	if !w.Settle(soon) {
		t.Fatal("the new cluster does not come up")
	}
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
	if w.Run(400 * time.Millisecond); n.Witness(0).Status().Standing != wire.Good.String() || n.Witness(0).Status().Epoch != last.Epoch {
		t.Fatal("cannot stage: it has not resumed in its epoch")
	}
	if unheard.Remove(); again > 0 || !w.Settle(5*time.Second) {
		t.Errorf("it has sent %d echoes for places that it had echoed; healthy: %v", again, w.Healthy())
	}
}
