package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// overtake has the leader hold a write for 200 ms, and stamp a read that is made 50 ms after it. It reports whether the read
// is answered meanwhile. The trouble comes just before the write, and is given a witness that the writer relays to.
func (w *world) overtake(trouble func(writer *sim.Client, near *sim.Node)) (answered bool) {
	w.t.Helper()
	writer, reader := w.client(0), w.client(0)
	var near *sim.Node
	w.Tap(func(p *sim.Packet) {
		if p.From == writer.Node && sim.Is[*wire.Relay](p) {
			near = p.To
		}
	})
	w.need("grants", reader.Acquire(sim.Shared("cold")).AwaitGrant(time.Second) && writer.Acquire(sim.Shared("cold")).AwaitGrant(time.Second))
	w.Run(time.Second)
	w.need("a relay", writer.Acquire(sim.Exclusive("warm")).AwaitGrant(time.Second) && near != nil)
	hold, _ := liar.Find("hold-writes")
	w.orders[w.Leader(0)] = liar.Orders{Cheat: hold, Delay: 200 * ms}
	trouble(writer, near)
	write := writer.Acquire(sim.Exclusive("a"))
	w.Run(50 * ms)
	read := reader.Acquire(sim.Shared("a"))
	answered = read.AwaitGrant(100 * ms)
	w.need("the read, ahead of the write", read.AwaitGrant(time.Second) && !write.Granted)
	return answered
}

func TestOneOvertakenWriteStallsTheReadAndIsRecorded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	if w.overtake(func(*sim.Client, *sim.Node) {}) {
		t.Error("the read is answered while the write is held")
	}
	w.need("the writer's record", w.within(2*time.Second, func() bool {
		lead, count := w.overtakings(true)
		return count == 1 && lead >= 49*ms && lead <= 53*ms
	}))
}

const answeredAhead = "a later read is answered while a write is held"

func TestASilentWitnessCostsAWriteNoProtection(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	answered := w.overtake(func(writer *sim.Client, near *sim.Node) { w.Drop(sim.From(writer.Node), sim.To(near)) })
	if answered {
		t.Error(answeredAhead)
	}
}

func TestALargeFrameCostsAWriteNoProtection(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	answered := w.overtake(func(writer *sim.Client, _ *sim.Node) {
		for call := range 2 { // which make one frame of 120 KiB
			claims := make([]wire.Claim, 240)
			for i := range claims {
				claims[i] = sim.Exclusive(fmt.Sprintf("%d/%250d", call, i))
			}
			writer.Acquire(claims...)
		}
	})
	if answered {
		t.Error(answeredAhead)
	}
}

// Only the witnesses get the frame, and their links to the leader carry a MiB a second.
func TestALargeFrameOnASlowLinkCostsAnHonestLeaderNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.busy(2)
	w.Run(300 * ms)
	c, at := w.AddClient(cluster.Worker, 0), w.Certified(0)
	f := wire.Frame{Number: 1, Sent: c.Wall(), Start: w.start(c, 1, at.Index, time.Minute), Ops: make([]byte, wire.MaxOps)}
	f.SignFirst(c.Member.Key, c.Member.Key)
	w.delay(2*time.Second, sim.To(w.Coordinators...), sim.Is[*wire.Copies])
	for _, n := range w.Witnesses {
		c.Send(0, n, &wire.Relay{Hello: wire.Hello{Session: f.Session}, Opener: f.Opener(), Frames: []wire.Frame{f}})
	}
	w.Run(3500 * ms)
	w.need("its stamp", len(w.Idle(w.Witnesses[0].Witness(0).Replica).Sessions(1)) > 0)
	if w.clears(); w.Certified(0).Epoch != at.Epoch {
		t.Error("the epoch changed")
	}
}

// largeWrite has a new client give some nodes a frame of a MiB, and returns whether the log has it.
func (w *world) largeWrite(to ...*sim.Node) (stamped func() bool) {
	return w.rawWrite(wire.MaxRequest, to...)
}

func (w *world) rawWrite(bytes int, to ...*sim.Node) (stamped func() bool) {
	return w.rawFrame(w.AddClient(cluster.Worker, 0), bytes, to...)
}

func (w *world) rawFrame(c *sim.Client, bytes int, to ...*sim.Node) (stamped func() bool) {
	f := wire.Frame{Number: 1, Sent: c.Wall(), Start: w.start(c, 1, w.Certified(0).Index, time.Minute), Ops: make([]byte, bytes)}
	f.SignFirst(c.Member.Key, c.Member.Key)
	for _, n := range to {
		if slices.Contains(w.Witnesses, n) {
			c.Send(0, n, &wire.Relay{Hello: wire.Hello{Session: f.Session}, Opener: f.Opener(), Frames: []wire.Frame{f}})
		} else {
			c.Send(0, n, &f)
		}
	}
	return func() bool {
		return !slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool { return w.Idle(n.Witness(0).Replica).Stamp(f.Session).Frame == 0 })
	}
}

// Each of the links has a fifth of 30 Mbit/s, so a copy takes 1.4 s.
func TestALargeWriteOnThinLinksCostsNoEpoch(t *testing.T) {
	t.Parallel()
	for _, relayed := range []bool{true, false} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		w.Run(300 * ms)
		epoch, to := w.Certified(0).Epoch, w.Witnesses
		for _, n := range w.Servers() {
			n.Bandwidth = 750_000
		}
		if !relayed {
			to = []*sim.Node{w.Leader(0)}
		}
		stamped := w.largeWrite(to...)
		w.Run(10 * time.Second)
		w.need("its stamp, and a grant", stamped() && w.client(0).Acquire(sim.Exclusive("a")).AwaitGrant(time.Second))
		if w.clears(); w.Certified(0).Epoch != epoch {
			t.Errorf("relayed: %v; %d failovers", relayed, w.Certified(0).Epoch-epoch)
		}
	}
}

// One copy takes 2.6 s, which is longer than a leader is given for a frame that is not on its way.
func TestALargeWriteOnVeryThinLinksStopsNoShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	w.Run(300 * ms)
	epoch := w.Certified(0).Epoch
	for _, n := range w.Servers() {
		n.Bandwidth = 400_000
	}
	stamped := w.largeWrite(w.Witnesses...)
	w.Run(10 * time.Second)
	w.need("its stamp, and a grant", stamped() && w.client(0).Acquire(sim.Exclusive("a")).AwaitGrant(time.Second))
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Errorf("%d failovers", w.Certified(0).Epoch-epoch)
	}
}

// The leader reads so slowly that one copy would take over 17 s.
func TestReadingALargeFrameSlowlyBuysALeaderOnlySoMuchTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	w.Run(300 * ms)
	leader := w.Leader(0)
	leader.Bandwidth = 60_000
	stamped := w.largeWrite(w.Witnesses...)
	w.need("its stamp, from another leader", w.within(10500*ms, stamped) && w.Leader(0) != leader)
	w.need("a record", w.recorded(leader, evidence.WithheldFrame))
}

// A reader's frame holds no batch, so the leader has no reason to stop cutting them.
func TestAReadersLargeFrameExcusesNoSilence(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	writer, leader := w.client(0), w.Leader(0)
	w.Run(300 * ms)
	leader.Bandwidth = 150_000
	w.rawFrame(w.AddClient(cluster.Reader, 0), wire.MaxRequest, w.Witnesses...)
	w.Run(30 * ms)
	w.Drop(sim.From(leader), sim.IsBatch)
	w.need("a grant from another leader", writer.Acquire(sim.Exclusive("a")).AwaitGrant(time.Second))
}

func TestALargeFrameCrossesTheLeadersLinkSeldom(t *testing.T) {
	t.Parallel()
	for relayed, want := range map[int]int{5: 1, 1: 1} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		w.Run(300 * ms)
		leader := w.Leader(0)
		leader.Bandwidth = 25 << 20
		bytes := 0
		w.Tap(func(p *sim.Packet) {
			if (p.From == leader || p.To == leader) && p.Size() > wire.MaxRequest {
				bytes += p.Size()
			}
		})
		stamped := w.largeWrite(w.Witnesses[:relayed]...)
		if w.Run(200 * ms); !stamped() || bytes < want*wire.MaxRequest || bytes > want*(wire.MaxRequest+1000) {
			t.Errorf("relayed to %d witnesses, %d bytes of it cross, want %d copies; stamped: %v", relayed, bytes, want, stamped())
		}
	}
}

func TestALargeFrameThatIsLostOnItsWayComesAgain(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]sim.Match{"name": sim.Is[*wire.Named], "question": sim.Is[*wire.FetchFrame], "answer": sim.Is[*wire.Kept], "copy": sim.Is[*wire.Copies], "batch": sim.IsBatch} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		w.Run(300 * ms)
		epoch := w.Certified(0).Epoch
		w.After(50*ms, w.Drop(kind).Remove)
		stamped := w.largeWrite(w.Witnesses[0])
		if w.Run(500 * ms); !stamped() || w.Certified(0).Epoch != epoch {
			t.Errorf("after the loss of its %s, stamped: %v; %d failovers", name, stamped(), w.Certified(0).Epoch-epoch)
		}
		w.clears()
	}
}

// It keeps every link busy with a message that never ends.
func TestAnInheritedLargeFrameBuysALeaderNoTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5, Coordinators: 3})
	w.Run(300 * ms)
	first := w.Leader(0)
	first.Kill()
	stamped := w.largeWrite(w.Witnesses...)
	w.Drop(sim.To(w.otherThan(first)), sim.Is[*wire.Copies])
	w.need("an heir", w.Until(time.Second, func() bool { return w.Leader(0) == w.otherThan(first) && w.Certified(0).Epoch > 1 }))
	for _, n := range w.Witnesses {
		n.Bandwidth = 1
		w.otherThan(first).Send(0, n, &wire.Response{JSON: make([]byte, 100)})
		n.Bandwidth = 0
	}
	w.need("its stamp", w.within(2500*ms, stamped))
}

// The first witness has offered the frame, so it holds the batches. The copy for another, which takes 40 ms, never leaves.
func TestAWitnessThatIsLostDuringItsCopyKeepsALargeFrameFromNoOther(t *testing.T) {
	t.Parallel()
	for _, witnesses := range []int{3, 5} {
		w := newWorld(t, sim.Config{Witnesses: witnesses})
		w.busy(1)
		w.Run(300 * ms)
		for _, n := range w.Witnesses[1:] {
			n.Bandwidth = 25 << 20
		}
		var lost time.Duration
		w.Drop(sim.To(w.Witnesses[1:]...), sim.Is[*wire.Copies], func(p *sim.Packet) bool {
			if lost == 0 {
				lost, p.To.Bandwidth = w.Now(), 1000
				p.To.Pause()
			}
			return false
		})
		w.largeWrite(w.Witnesses[0])
		w.need("a copy", w.Until(time.Second, func() bool { return lost != 0 }))
		for _, n := range w.Witnesses[witnesses/2+2:] {
			n.Kill()
		}
		w.Run(10 * ms)
		w.need("a grant", w.client(0).Acquire(sim.Shared("a")).AwaitGrant(2*time.Second))
		gap := w.Now() - lost
		if w.clears(); gap > 50*ms {
			t.Errorf("with %d witnesses, grants stop for %v", witnesses, gap)
		}
	}
}

// Two witnesses of five answer first, but a copy to either takes 1.4 s. The third has offered the frame, so it holds the batches.
func TestALargeFrameGoesRoundAMinorityOnThinLinks(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	w.Witnesses[0].Bandwidth, w.Witnesses[1].Bandwidth = 750_000, 750_000
	w.delay(5*ms, sim.From(w.Witnesses[3:]...), sim.Is[*wire.Countersigned])
	reader, epoch := w.client(0), w.Certified(0).Epoch
	for n := range 3 {
		w.Run(4 * time.Second)
		stamped, gap := w.largeWrite(w.Witnesses[2]), time.Duration(0)
		for end := w.Now() + 3*time.Second; w.Now() < end; w.Run(20 * ms) {
			began, call := w.Now(), reader.Acquire(sim.Shared("a"))
			w.need("a grant", call.AwaitGrant(5*time.Second))
			gap = max(gap, w.Now()-began)
			call.Release()
		}
		w.need("its stamp", w.within(5*time.Second, stamped))
		if gap > 50*ms {
			t.Errorf("write %d stops grants for %v", n, gap)
		}
	}
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
}

// Two witnesses of three have the frame, and the leader must fetch it. Each copy takes 40 ms.
func TestLosingAWitnessThatHasALargeFrameCostsOnlyTheCopies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 3})
	reader := w.client(0)
	w.Run(300 * ms)
	for _, n := range w.Servers() {
		n.Bandwidth = 25 << 20
	}
	w.largeWrite(w.Witnesses[:2]...)
	w.Run(50 * ms)
	w.Witnesses[1].Pause()
	lost := w.Now()
	w.need("a grant", reader.Acquire(sim.Shared("a")).AwaitGrant(100*ms))
	gap := w.Now() - lost
	if w.clears(); gap > 50*ms {
		t.Error("a witness that is lost with a large write stops grants for", gap)
	}
}
