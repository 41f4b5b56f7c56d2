package liar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests are of the writes that wait for their turn at the witnesses.

// queueUp gives only some witnesses a new session's frames of 60 KiB. The last ones lock a record each, and release it. Each is dated so far ahead of the one before.
func (w *world) queueUp(to []*sim.Node, frames int, ahead time.Duration, names ...string) (stamped func() bool) {
	c := w.AddClient(cluster.Worker, 0)
	f := wire.Frame{Number: 1, Sent: c.Wall(), Start: w.start(c, 1, w.Certified(0).Index, time.Minute)}
	f.SignFirst(c.Member.Key, c.Member.Key)
	hello, opener := wire.Hello{Session: f.Session}, f.Opener()
	relay := func() {
		for _, n := range to {
			c.Send(0, n, &wire.Relay{Hello: hello, Opener: opener, Frames: []wire.Frame{f}})
		}
	}
	relay()
	for i := range frames {
		last := f
		f = last.Next()
		f.Number, f.Sent = last.Number+1, last.Sent+int64(ahead)
		if n := i - frames + len(names); n >= 0 {
			f.Ops = codec.Append(nil, &wire.Op{Verb: wire.Acquire, Number: uint64(n + 1), Claims: []wire.Claim{sim.Exclusive(names[n])}})
		}
		for len(f.Ops) < 60<<10 {
			f.Ops = codec.Append(f.Ops, &wire.Op{Verb: wire.Release, Number: uint64(max(i-frames+len(names), 0) + 1)})
		}
		f.Sign(c.Member.Key)
		relay()
	}
	return func() bool { return w.Idle(to[0].Witness(0).Replica).Stamp(f.Session).Frame == f.Number }
}

func TestAQueueOfSecondsDelaysOnlyTheReadsOfItsRecords(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct{ has, down, gateways int }{{5, 0, 0}, {3, 0, 0}, {1, 2, 0}, {5, 0, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 5, Latency: 20 * ms})
			if c.gateways > 0 {
				w.gateways(c.gateways)
			}
			reader := w.client(0)
			for _, n := range w.Witnesses[5-c.down:] {
				n.Kill()
			}
			w.need("a first read", reader.Get("a").AwaitEnd(3*time.Second))
			epoch, stamped := w.Certified(0).Epoch, w.queueUp(w.Witnesses[:c.has], 60, 0, "queued")
			w.Run(1200 * ms)
			if took := w.timePuts(reader, 3); took > 300*ms || stamped() {
				t.Fatalf("another record's write takes %v, or the queue has gone", took)
			}
			if w.need("the read", reader.Get("queued").AwaitEnd(15*time.Second)); !stamped() {
				t.Error("the read has passed the write")
			}
			if w.clears(); w.Certified(0).Epoch != epoch {
				t.Error("the epoch changed")
			}
		})
	}
}

// Each job is sent past the horizon, so its leader must ask about 10,000 records.
func TestWideJobsPassAQueueOfSecondsWithFewQuestions(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const clients, legs = 6, 10_000
	w := newWorld(t, sim.Config{Witnesses: 5, Latency: 20 * ms})
	var netters []*sim.Client
	for range clients {
		netters = append(netters, w.client(0))
		w.need("a first read", netters[len(netters)-1].Get("a").AwaitEnd(3*time.Second))
	}
	asked := 0
	w.Drop(sim.To(w.Witnesses[0]), func(p *sim.Packet) bool {
		if m, ok := p.Message.(*wire.Inquiry); ok {
			for _, f := range m.Frames {
				asked += len(f.Sends)
			}
		}
		return false
	})
	epoch, stamped := w.Certified(0).Epoch, w.queueUp(w.Witnesses, 120, 0, "queued")
	w.Run(1200 * ms)
	var jobs []*sim.Call
	for n, c := range netters {
		var changes []sim.Change
		for i := range legs {
			changes = append(changes, sim.Change{Name: fmt.Sprintf("%d/%05d", n, i), Change: wire.Change{Action: wire.Put, Value: []byte{1}}})
		}
		jobs = append(jobs, c.Apply(changes...))
	}
	for _, job := range jobs {
		w.need("a job", job.AwaitEnd(15*time.Second) && job.Err == nil)
	}
	if times := asked / (clients * legs); stamped() || times < 1 || times > 2*len(w.Witnesses) {
		t.Errorf("a witness was asked about each record %d times, and the queue has gone first: %v", times, stamped())
	}
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
}

// The leader leaves the others out of its batch. Such a witness can echo no later one until it has fetched that, and cannot tell that the leader has stamped its offers.
func TestWitnessesTellTheLeaderOfEachLargeFrameThatTheyAreRelayed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 3})
	var writers []*sim.Client
	for range 8 {
		writers = append(writers, w.client(0))
		w.need("a first read", writers[len(writers)-1].Get("a").AwaitEnd(3*time.Second))
	}
	leader, told := w.Leader(0), map[sig.Hash]int{}
	w.Drop(sim.From(leader), func(p *sim.Packet) bool { _, copies := p.Message.(*wire.Copies); return copies })
	w.Drop(sim.To(leader), func(p *sim.Packet) bool {
		if m, ok := p.Message.(*wire.Kept); ok {
			told[m.Digest]++
		}
		return false
	})
	var jobs []*sim.Call
	for n, c := range writers {
		var changes []sim.Change
		for i := range 3 {
			changes = append(changes, sim.Change{Name: fmt.Sprint(n, "/", i), Change: wire.Change{Action: wire.Put, Value: make([]byte, wire.MaxValue)}})
		}
		jobs = append(jobs, c.Apply(changes...))
	}
	for _, job := range jobs {
		w.need("a job", job.AwaitEnd(5*time.Second) && job.Err == nil)
	}
	if len(told) != len(jobs) {
		t.Errorf("with no copy from the leader, the witnesses have told it of %d frames of %d", len(told), len(jobs))
	}
}

func TestALeaderThatIgnoresTheHorizonIsReplacedAndPassesNoWrite(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5, Latency: 20 * ms})
	reader, leader := w.client(0), w.Leader(0)
	w.need("a first read", reader.Get("a").AwaitEnd(3*time.Second))
	w.Drop(sim.From(leader), func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Inquiry)
		if ok {
			for _, f := range m.Frames {
				p.To.Send(0, leader, &wire.Clearance{Frames: []wire.Cleared{{Digest: f.Digest, Passes: true}}})
			}
		}
		return ok
	})
	stamped := w.queueUp(w.Witnesses, 60, 0, "queued")
	w.Run(1100 * ms)
	read := reader.Get("queued")
	w.need("another leader", w.Until(2*time.Second, func() bool { return w.Leader(0) == w.otherThan(leader) }))
	if w.need("the read", read.AwaitEnd(15*time.Second)); !stamped() {
		t.Error("the read has passed the write")
	}
}

// Each queue writes the others' records, with dates that rise or fall by seconds.
func TestFalseDatesJamNoQueue(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5, Latency: 20 * ms})
	epoch := w.Certified(0).Epoch
	queues := []func() bool{
		w.queueUp(w.Witnesses, 12, 3*time.Second, "a", "b", "a", "b", "a", "b", "a", "b"),
		w.queueUp(w.Witnesses[:3], 12, -3*time.Second, "b", "a"),
		w.queueUp(w.Witnesses[2:], 12, 0, "a", "b"),
	}
	for _, stamped := range queues {
		w.need("a queue's end", w.within(15*time.Second, stamped))
	}
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
}

// The provider stays away until a write of 192 KiB, and another of the same record, have waited for seconds.
func TestAnHonestLeaderOpensAnEpochOnALargeWriteAndALateOne(t *testing.T) {
	t.Parallel()
	for _, down := range []int{0, 2} {
		w := newWorld(t, sim.Config{Witnesses: 5, Coordinators: 1})
		first, second, leader := w.client(0), w.client(0), w.Leader(0)
		w.need("first reads", first.Get("0").AwaitEnd(time.Second) && second.Get("0").AwaitEnd(time.Second))
		for _, n := range w.Witnesses[:down] {
			n.Kill()
		}
		w.Drop(sim.From(first.Node), sim.To(leader, w.Witnesses[4]), func(p *sim.Packet) bool { return p.Size() > wire.MaxValue })
		leader.Kill()
		var changes []sim.Change
		for i := range 3 {
			changes = append(changes, sim.Change{Name: fmt.Sprint(i), Change: wire.Change{Action: wire.Put, Value: make([]byte, wire.MaxValue)}})
		}
		large := first.Apply(changes...)
		w.Run(2 * time.Second)
		small := putOf(second, "0", 3)
		w.Run(2 * time.Second)
		leader.Start()
		w.need("both writes", small.AwaitEnd(3*time.Second) && small.Err == nil && large.AwaitEnd(3*time.Second) && large.Err == nil)
		read := second.Get("0")
		if w.need("the read", read.AwaitEnd(time.Second)); len(read.Value(0)) != 3 {
			t.Errorf("with %d witnesses down, the later write came first", down)
		}
		w.clears()
	}
}

func TestAReleaseBehindALateReadCostsNoLockAndNoPlace(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct{ has, gateways int }{{5, 0}, {3, 0}, {5, 1}, {3, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 5, Latency: 20 * ms})
			if c.gateways > 0 {
				w.gateways(c.gateways)
			}
			holder := w.client(2 * time.Second)
			reader, waiter := holder, w.client(2*time.Second)
			if c.gateways > 0 {
				reader = w.client(0)
			}
			kept, released := holder.Acquire(sim.Exclusive("a")), holder.Acquire(sim.Exclusive("b"))
			w.need("the locks", kept.AwaitGrant(3*time.Second) && released.AwaitGrant(3*time.Second))
			first := waiter.Acquire(sim.Exclusive("a"))
			w.Run(500 * ms)
			second := w.client(time.Minute).Acquire(sim.Exclusive("a"))
			w.Run(500 * ms)
			stamped := w.queueUp(w.Witnesses[:c.has], 300, 0, "queued")
			w.Run(1200 * ms)
			read := reader.Get("queued")
			waiter.Get("queued")
			w.Run(100 * ms)
			released.Release()
			w.Run(8 * time.Second)
			w.need("a queue of several leases", !stamped())
			w.need("the read", read.AwaitEnd(time.Minute))
			if !kept.Valid() {
				t.Error("the other lock is lost")
			}
			if kept.Release(); !first.AwaitGrant(3*time.Second) || second.Valid() {
				t.Error("the first waiter has lost its place")
			}
			w.clears()
		})
	}
}
