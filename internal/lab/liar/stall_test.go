package liar_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests are of a gateway whose bundles wait behind a late read.

// stallGateway has a worker read the record that a write is queued for, behind so many frames.
func (w *world) stallGateway(reader *sim.Client, frames int) (read *sim.Call) {
	w.need("a first read", reader.Get("other").AwaitEnd(3*time.Second))
	w.queueUp(w.Witnesses, frames, 0, "queued")
	w.Run(1200 * ms)
	read = reader.Get("queued")
	w.Run(100 * ms)
	return read
}

func TestAStalledGatewayCostsNoCommitAndNoPlaceOfAWaiterThatMissesRespites(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5, Latency: 20 * ms})
	direct := w.client(time.Minute)
	w.gateways(1)
	writer, waiter, reader := w.client(2*time.Second), w.client(2*time.Second), w.client(0)
	w.Drop(sim.From(writer.Node, waiter.Node, reader.Node), sim.To(w.Servers()...))
	written, held := w.hold(writer, sim.Exclusive("a")), w.hold(direct, sim.Exclusive("b"))
	first := waiter.Acquire(sim.Exclusive("b"))
	w.Run(500 * ms)
	read := w.stallGateway(reader, 300)
	written.Commit("1")
	w.After(2*waiter.Lease, w.Drop(sim.To(waiter.Node), sim.Is[*wire.Respite]).Remove)
	w.Run(4 * waiter.Lease)
	w.need("a stall of several leases", !read.Ended)
	if w.need("the read", read.AwaitEnd(time.Minute)); !written.AwaitEnd(3*time.Second) || written.Err != nil {
		t.Errorf("the commit is not saved: %v", written.Err)
	}
	if held.Release(); !first.AwaitGrant(3 * time.Second) {
		t.Errorf("the waiter has lost its place: %v", first.Err)
	}
	w.clears()
}

// Only their pleas arrive. The gateway's own bundles do too, so it has no excuse.
func TestAStallThatIsOverKeepsNoReleasedLockAndNoUnheardGrant(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5, Latency: 20 * ms})
	direct := w.client(time.Minute)
	gateway := w.gateways(1)
	holder, waiter, reader := w.client(2*time.Second), w.client(2*time.Second), w.client(0)
	w.hold(holder, sim.Exclusive("kept"))
	released, held := w.hold(holder, sim.Exclusive("a")), w.hold(direct, sim.Exclusive("b"))
	waiter.Acquire(sim.Exclusive("b"))
	w.Run(500 * ms)
	heirs := []*sim.Call{direct.Acquire(sim.Exclusive("a")), direct.Acquire(sim.Exclusive("b"))}
	read := w.stallGateway(reader, 160)
	w.Drop(sim.From(holder.Node, waiter.Node), func(p *sim.Packet) bool { return p.To != gateway || sim.Is[*wire.Frame](p) })
	w.Drop(sim.To(waiter.Node), sim.Is[*wire.Delivery])
	released.Release()
	held.Release()
	w.Run(2 * holder.Lease)
	w.need("a long stall", !read.Ended)
	w.need("the read", read.AwaitEnd(time.Minute))
	if w.Run(5 * holder.Lease / 2); !heirs[0].Granted || !heirs[1].Granted {
		t.Errorf("the released lock has passed on: %v. The unheard grant has: %v", heirs[0].Granted, heirs[1].Granted)
	}
}
