package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests are about who may speak: for a session, and for a shard.

func TestARevokedLeaderStopsThoughNoOtherCanLead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader := w.Leader(0)
	w.busy(1)
	cut := w.Isolate(slices.DeleteFunc(slices.Clone(w.Coordinators), func(n *sim.Node) bool { return n == leader })...)
	w.Run(time.Second)
	order := w.AddClient(cluster.Operator, 0).Submit(0, wire.RevokeOp(0, w.File, w.File.Revoke(w.Owner, leader.Member.Credential.Key)))
	w.need("the order's answer", order.AwaitEnd(time.Second) && order.Err == nil)
	w.Run(100 * ms)
	last, offers := w.Certified(0), w.sent(sim.To(leader), sim.Is[*wire.Offers])
	w.Witnesses[0].Restart()
	if w.Run(3 * time.Second); w.Certified(0) != last || *offers > 0 {
		t.Fatalf("it has had %d more batches certified, and %d offers", w.Certified(0).Index-last.Index, *offers)
	}
	cut.Remove()
	w.need("a successor", w.serves() && w.Leader(0) != leader)
}

// openerOf returns what the log shows of the session that a client is about to start.
func (w *world) openerOf(c *sim.Client) *wire.Frame {
	first := new(wire.Frame)
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node && f.Start != nil {
			*first = *f
		}
	})
	return first
}

func TestACopyOfTheProfileKeepsNoDeadSessionAlive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	holder, heir := w.client(time.Second), w.client(0)
	first, copied := w.openerOf(holder), holder.Another()
	w.hold(holder, sim.Exclusive("a"))
	holder.Kill()
	call, unsigned := heir.Acquire(sim.Exclusive("a")), first.Next()
	for unsigned.Number = 1 << 40; !call.AwaitGrant(200 * ms); unsigned.Number++ {
		if unsigned.Number > 1<<40+7 {
			t.Fatal("the lock outlives its lease")
		}
		for _, n := range w.Witnesses {
			copied.Send(0, n, &wire.Relay{Hello: wire.Hello{Session: first.Session}, Frames: []wire.Frame{unsigned}, Overdue: true})
		}
	}
}

func TestACopyOfTheProfileDivertsNoDeliveries(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	victim := w.client(0)
	first, copied := w.openerOf(victim), victim.Another()
	w.commit(w.hold(victim, sim.Exclusive("a")), "1")
	hello := wire.Hello{Session: first.Session}
	copied.Send(0, w.Leader(0), &hello)
	w.Run(50 * ms)
	w.need("the leader's answer", victim.Acquire(sim.Shared("a")).AwaitGrant(100*ms))

	// Nor those of the witnesses, when the leader keeps its own back.
	w.Drop(sim.From(w.Leader(0)), sim.To(victim.Node))
	w.Drop(sim.To(copied.Node))
	held := w.Hold(sim.From(victim.Node), sim.To(w.Leader(0)))
	offers := w.Hold(sim.Is[*wire.Offers])
	call := victim.Acquire(sim.Shared("b"))
	w.Run(350 * ms)
	for _, n := range w.Witnesses {
		copied.Send(0, n, &wire.Relay{Hello: hello, Frames: []wire.Frame{*first}, Overdue: true})
	}
	w.Run(10 * ms)
	held.Release()
	offers.Release()
	w.need("the witnesses' answer", call.AwaitGrant(100*ms))
}
