package liar_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file aims single cheats at the workers of a gateway: by the leader, by a gateway and by another worker.

// forger returns a function that signs the frames which follow a client's last one.
func (w *world) forger(c *sim.Client) func(change func(*wire.Frame)) *wire.Frame {
	var last *wire.Frame
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node && (last == nil || f.Number > last.Number) {
			last = f
		}
	})
	return func(change func(*wire.Frame)) *wire.Frame {
		next := last.Next()
		next.Sent = c.Wall()
		change(&next)
		next.Sign(c.Session(0).Signer)
		last = &next
		return last
	}
}

func TestAFrameThatFitsNoBundleCostsOtherWorkersNothing(t *testing.T) {
	t.Parallel()
	for _, size := range []int{wire.MaxOps, wire.MaxOps - new(wire.Frame).Size() - 1} {
		w := newWorld(t, sim.Config{})
		gateway, pest, c := w.gateways(1), w.client(0), w.client(0)
		w.Drop(sim.From(c.Node), sim.To(w.Servers()...))
		forge := w.forger(pest)
		w.hold(pest, sim.Shared("a"))
		pest.Send(0, gateway, forge(func(f *wire.Frame) { f.Ops = make([]byte, size) }))
		w.Run(100 * ms)
		w.hold(c, sim.Exclusive("b"))
	}
}

func TestWorkersGetALargeReplyFromTheWitnessesToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.commit(w.hold(w.client(0), sim.Exclusive("large")), strings.Repeat("x", wire.MaxValue))
	w.gateways(1)
	c := w.client(0)
	w.hold(c, sim.Shared("small"))
	w.Drop(sim.From(w.Coordinators...), sim.To(w.Gateways...))
	if !c.Acquire(sim.Shared("large")).AwaitGrant(3 * time.Second) {
		t.Error("no grant")
	}
	w.Run(time.Second)
	for _, v := range w.held(w.Witnesses[0]) {
		t.Error(v.Summary)
	}
}

// A leader that stamps every bundle is blamed for nothing, so it must not keep a write from the witnesses by keeping answers back.
func TestUnansweredFramesKeepNoCarriedWriteBack(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*world, *sim.Client){
		"reads": func(w *world, c *sim.Client) {
			var readers []*sim.Client
			for range 40 {
				readers = append(readers, w.client(0))
			}
			for _, r := range append(readers, c) {
				w.hold(r, sim.Shared("cold"))
			}
			w.Drop(sim.From(w.Coordinators...), sim.To(w.Gateways...))
			for _, r := range readers {
				r.Acquire(sim.Shared("cold"))
				w.Run(3 * ms)
			}
		},
		"its own knock": func(w *world, _ *sim.Client) { w.Drop(sim.From(w.Coordinators...), sim.Is[*wire.Bulk]) },
		"an earlier knock": func(w *world, c *sim.Client) {
			w.Drop(sim.From(w.Coordinators...), sim.Is[*wire.Bulk])
			c.Do(0, func() { c.Session(0).Connect(func() {}) })
			w.Run(50 * ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			reader := w.client(0)
			w.hold(reader, sim.Shared("cold"))
			w.gateways(1)
			writer := w.client(0)
			before(w, writer)
			writer.Acquire(sim.Exclusive("a"))
			if w.Run(30 * ms); reader.Acquire(sim.Shared("a")).AwaitGrant(100 * ms) {
				t.Error("a read has passed a write that was made 30 ms before it")
			}
		})
	}
}

func TestAGatewayCannotKeepItsWorkersByGreetingThem(t *testing.T) {
	t.Parallel()
	for _, renames := range []bool{false, true} {
		w := newWorld(t, sim.Config{})
		w.gateways(2)
		last := map[*sim.Node]wire.Message{}
		w.Tap(func(p *sim.Packet) {
			if sim.Is[*wire.Welcome](p) {
				last[p.From] = p.Message
			}
		})
		c := w.client(0)
		w.hold(c, sim.Shared("a"))
		w.Run(6 * time.Second) // by when it is with the one that it prefers
		carrier := w.Gateways[c.Session(0).Carrier()]
		w.Drop(sim.From(carrier), sim.Is[*wire.Delivery])
		w.Drop(sim.From(c.Node), sim.To(carrier), func(p *sim.Packet) bool {
			if leaves, ok := p.Message.(*wire.Attach); ok && *leaves == (wire.Attach{}) && !renames {
				w.Reply(p, last[carrier])
			} else if sim.Is[*wire.Hello](p) && renames {
				w.Reply(p, &wire.Welcome{Gateway: wire.SessionID{1, byte(w.Now() / ms)}})
			}
			return true
		})
		if !c.Acquire(sim.Exclusive("b")).AwaitGrant(400 * ms) {
			t.Errorf("no grant through the spare, when the carrier changes its name: %v", renames)
		}
	}
}

// Joining two such lists takes the square of their length, and meanwhile no holder would hear that its lease has ended.
func TestAWorkerLeavesAGatewayThatGivesOneWitnessManySignatures(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.gateways(2)
	c := w.client(0)
	w.hold(c, sim.Exclusive("a"))
	carrier := c.Session(0).Carrier()
	for _, witness := range []uint8{1, 0} {
		signers := slices.Repeat([]wire.Countersignature{{Witness: witness}}, 50_000)
		w.Gateways[carrier].Send(0, c.Node, &wire.Delivery{Certificate: wire.Certificate{Epoch: 1, Signers: signers}})
	}
	if w.Run(100 * ms); c.Session(0).Carrier() == carrier {
		t.Error("the worker has stayed")
	}
}

func TestARevokedGatewayIsSentNoOtherGatewaysReplies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	operator := w.AddClient(cluster.Operator, 0)
	spy := w.gateways(2)
	w.need("the revocation", operator.Submit(0, wire.RevokeOp(0, w.File, w.File.Revoke(w.Owner, spy.Member.Credential.Key))).AwaitEnd(time.Second))
	c := w.client(0)
	w.hold(c, sim.Shared("a"))
	spy.Send(0, w.Leader(0), &wire.Hello{Session: w.sessionOf(w.Gateways[1]), Set: w.File.Set()})
	bulks := w.sent(sim.To(spy), sim.Is[*wire.Bulk])
	if w.hold(c, sim.Shared("secret")); *bulks > 0 {
		t.Error("it has read a worker's grant")
	}
}

// sessionOf waits for a gateway's next frame.
func (w *world) sessionOf(gateway *sim.Node) (id wire.SessionID) {
	defer w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == gateway {
			id = f.Session
		}
	}).Remove()
	w.need("a frame", w.Until(10*time.Second, func() bool { return id != wire.SessionID{} }))
	return id
}

// Each frame that names a gateway has the leader send it all the session's unacknowledged parts.
func TestAStrangerCannotFillAGatewaysLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	pest := w.client(0)
	forge := w.forger(pest)
	w.commit(w.hold(pest, sim.Exclusive("large")), strings.Repeat("x", wire.MaxValue))
	gateway := w.gateways(1)
	id, bytes := w.sessionOf(gateway), 0
	w.Drop(sim.To(pest.Node))
	pest.Acquire(sim.Shared("large"))
	w.Tap(func(p *sim.Packet) {
		if p.To == gateway && sim.Is[*wire.Bulk](p) {
			bytes += p.Size()
		}
	})
	for range 50 {
		w.Run(2 * ms)
		pest.Send(0, w.Leader(0), forge(func(f *wire.Frame) { f.Via = &id }))
	}
	if bytes > 0 {
		t.Errorf("50 empty frames had %d bytes sent to a gateway that carried none of them", bytes)
	}
}

func TestAGatewayCannotKeepADeadHoldersLockWithFramesThatItKeptBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	direct, gateway := w.client(0), w.gateways(1)
	c := w.client(5 * time.Second)
	w.hold(c, sim.Exclusive("a"))
	heir := direct.Acquire(sim.Exclusive("a"))
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.To != gateway || sim.Is[*wire.Plea](p) })
	kept := w.Hold(sim.From(c.Node), sim.Is[*wire.Frame])
	w.Run(4 * time.Second)
	c.Pause()
	died := w.Now()
	for i, p := range kept.Held {
		w.After(time.Duration(i)*4*time.Second, func() { w.Deliver(p) })
	}
	w.need("the heir's grant", heir.AwaitGrant(time.Minute))
	if w.Now()-died > 2*c.Lease {
		t.Errorf("a lease of %v lasted for %v", c.Lease, w.Now()-died)
	}
}
