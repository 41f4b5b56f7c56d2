package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests are of the bound on how far a request can be ordered ahead of a write.

// passedInFailovers reports whether a read gets ahead of a write of some values, which was made 2 s before it.
func (w *world) passedInFailovers(values, size int) bool {
	return w.readInFailovers(values, size, func(c *sim.Client) *sim.Call { return c.Get("0") }).Value(0) == ""
}

// readInFailovers returns that read, once it has ended.
func (w *world) readInFailovers(values, size int, ask func(*sim.Client) *sim.Call) *sim.Call {
	writer, reader := w.client(0), w.client(0)
	w.need("first reads", writer.Get("0").AwaitEnd(time.Second) && reader.Get("0").AwaitEnd(time.Second))
	for _, n := range w.Coordinators {
		w.cheat(n, "censor-writes")
	}
	fetches := w.Drop(sim.Is[*wire.Copies], sim.To(w.Coordinators...))
	var changes []sim.Change
	for i := range values {
		changes = append(changes, sim.Change{Name: fmt.Sprint(i), Change: wire.Change{Action: wire.Put, Value: make([]byte, size)}})
	}
	write := writer.Apply(changes...)
	var read *sim.Call
	for i := range 5 {
		if w.Run(300 * ms); i == 3 {
			read = ask(reader)
		}
		w.Run(300 * ms)
		for _, n := range w.Coordinators {
			n.Restart()
		}
	}
	fetches.Remove()
	for _, n := range w.Coordinators {
		w.orders[n] = liar.Orders{}
	}
	w.need("both answers", write.AwaitEnd(2*time.Second) && write.Err == nil && read.AwaitEnd(time.Second) && read.Err == nil)
	return read
}

func TestFailoversPutNoLateGetAheadOfAnApply(t *testing.T) {
	t.Parallel()
	if newWorld(t, sim.Config{}).passedInFailovers(1, 100) {
		t.Error("the read has the old value")
	}
}

func TestFailoversPutNoLateReadAheadOfALargeWrite(t *testing.T) {
	t.Parallel()
	if newWorld(t, sim.Config{}).passedInFailovers(3, wire.MaxValue) {
		t.Error("a read has the old value, 2 s after a write of 192 KiB")
	}
}

// The provider stays away until a key's other writes fill the witnesses' room for offers, and then takes only what they offer of that writer's.
func TestNoLateReadPassesAWriteThatWaitsItsTurn(t *testing.T) {
	t.Parallel()
	passed := func(size int) bool {
		w := newWorld(t, sim.Config{Coordinators: 1})
		writer, reader, leader := w.client(0), w.client(0), w.Leader(0)
		w.need("first reads", writer.Get("a").AwaitEnd(time.Second) && reader.Get("a").AwaitEnd(time.Second))
		w.Drop(sim.From(writer.Node), sim.To(leader))
		leader.Kill()
		put := func(name string, size int) sim.Change {
			return sim.Change{Name: name, Change: wire.Change{Action: wire.Put, Value: make([]byte, size)}}
		}
		for range 12 {
			writer.Another().Apply(put("other", size))
		}
		w.Run(200 * ms)
		write := writer.Apply(put("a", 3))
		w.Run(2 * time.Second)
		read := reader.Get("a")
		w.Run(500 * ms)
		leader.Start()
		w.need("both answers", write.AwaitEnd(3*time.Second) && write.Err == nil && read.AwaitEnd(time.Second) && read.Err == nil)
		return read.Value(0) == ""
	}
	if passed(1) {
		t.Error("the read passes a write that was offered")
	}
	if passed(wire.MaxValue) {
		t.Error("a read has the old value, 2 s after a write of 3 bytes")
	}
}

// The provider lets the write age while no epoch is open.
func TestANewViewBatchPutsNoLateReadAheadOfAWrite(t *testing.T) {
	t.Parallel()
	w, s := newScripted(t)
	writer, reader := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)
	w.need("first reads", writer.Get("a").AwaitEnd(time.Second) && reader.Get("a").AwaitEnd(time.Second))
	s.step = func() {}
	viewChanges := w.Drop(sim.Is[*wire.ViewChange])
	write := writer.Acquire(sim.Exclusive("a"))
	w.Run(1100 * ms)
	reader.Acquire(sim.Shared("a"))
	w.Run(400 * ms)
	slices.SortFunc(s.frames, wire.CompareFrames)
	s.opening = s.book.Admit(slices.DeleteFunc(s.frames, func(f wire.Frame) bool { return evidence.FirstClaim(&f, lock.Exclusive) != nil }))
	viewChanges.Remove()
	w.need("a new-view batch with the read", w.Until(2*time.Second, func() bool {
		return slices.ContainsFunc(s.result.Frames, func(f wire.Frame) bool { return evidence.FirstClaim(&f, lock.Shared) != nil })
	}))
	w.Run(50 * ms)
	w.succeed(func() *sim.Call { return write }) // which the read would keep waiting
}

// The leader hears one witness long before the others, and that one has only the later request.
func TestAnHonestLeaderOrdersWhatAnOutageHasLeftInItsFirstEpoch(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{0, 1} {
		w := newWorld(t, sim.Config{Coordinators: 1})
		second := w.client(0)
		if gateways > 0 {
			w.gateways(gateways)
		}
		first, leader := w.client(0), w.Leader(0)
		w.need("first reads", first.Get("a").AwaitEnd(time.Second) && second.Get("a").AwaitEnd(time.Second))
		w.Drop(sim.From(append(w.Gateways, first.Node)...), sim.To(w.Witnesses[0], leader))
		w.delay(40*ms, sim.From(w.Witnesses[1:]...), sim.To(leader))
		leader.Kill()
		write := first.Acquire(sim.Exclusive("a"))
		w.Run(2 * time.Second)
		second.Acquire(sim.Exclusive("a"))
		w.Run(500 * ms)
		opened := map[wire.Epoch]bool{}
		w.Tap(func(p *sim.Packet) {
			if m, ok := p.Message.(*wire.Echo); ok {
				opened[m.Epoch] = true
			}
		})
		leader.Start()
		if w.need("the first write", write.AwaitGrant(5*time.Second)); len(opened) != 1 {
			t.Errorf("with %d gateways it took %d epochs", gateways, len(opened))
		}
		w.clears()
	}
}
