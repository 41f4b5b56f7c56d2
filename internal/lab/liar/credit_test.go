package liar_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader acts as if it lacked a long commit, whose credit the client's next write needs. A commit alone holds no batch.
func TestHoldingALongCommitLetsNoReadPassTheNextWrite(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{5 * ms, 400 * ms} { // before and after the commit is relayed as overdue
		w := newWorld(t, sim.Config{})
		victim, reader, leader := w.client(0), w.client(0), w.Leader(0)
		w.need("a first read", reader.Get("a").AwaitEnd(time.Second))
		call := w.hold(victim, sim.Exclusive("long"))
		w.Run(50 * ms)
		held := w.Hold(sim.To(leader), func(p *sim.Packet) bool { return p.From == victim.Node || sim.Is[*wire.Offers](p) })
		call.Commit(strings.Repeat("x", 8000))
		w.Run(later)
		write := putOf(victim, "a", 1000)
		w.Run(20 * ms)
		if reader.Get("a").AwaitEnd(300 * ms) {
			t.Errorf("a read is answered ahead of a write that was made %v after the commit", later)
		}
		held.Release()
		w.need("the write", write.AwaitEnd(2*time.Second))
	}
}

// The witnesses never see the wait, so only the worker can record it.
func TestAReadThatPassesAWriteWhichWaitsInItsClientLeavesARecord(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ locks, queues bool }{"an Apply": {}, "a lock": {locks: true}, "a lock that queues": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			victim, reader := w.client(0), w.client(0)
			w.need("first calls", putOf(victim, "a", 100).AwaitEnd(time.Second) && reader.Get("a").AwaitEnd(time.Second))
			w.delay(200*ms, sim.To(w.Leader(0)), func(p *sim.Packet) bool { return p.From == victim.Node || sim.Is[*wire.Offers](p) })
			for i := range 3000 { // more than its window takes in 2 s
				putOf(victim, fmt.Sprint(i), 100)
			}
			var write *sim.Call
			if c.locks {
				write = victim.Acquire(sim.Exclusive("last"))
			} else {
				write = putOf(victim, "last", 100)
			}
			w.Run(2 * time.Second)
			read := w.hold(reader, sim.Shared("last"))
			if write.Granted || write.Ended {
				t.Fatal("the read has not passed the write")
			}
			if !c.queues {
				read.Release()
			}
			w.need("the write's ticket", w.Until(10*time.Second, func() bool {
				return write.Ended || len(write.Request.Records) > 0 && write.Request.Records[0].Ticket != 0
			}))
			w.Run(2 * time.Second)
			if lead, count := w.overtakings(!c.queues); count != 1 || lead < 1990*ms {
				t.Errorf("%d overtakings, by up to %v", count, lead)
			}
		})
	}
}

// Each call here waits behind so many long writes that it goes as a request for its locks, and then as a commit.
func TestAnApplyThatHasWaitedForCreditEndsAsAnyOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	c := w.client(0)
	held := w.hold(w.client(0), sim.Exclusive("held"))
	w.need("a first write", c.Apply(sim.Add("n", 5, 0)).AwaitEnd(time.Second))
	w.delay(200*ms, sim.To(w.Leader(0)), func(p *sim.Packet) bool { return p.From == c.Node || sim.Is[*wire.Offers](p) })
	for i := range 10 {
		putOf(c, fmt.Sprint(i), 4000)
	}
	long := func(name string) sim.Change {
		return sim.Change{Name: name, Change: wire.Change{Action: wire.Put, Value: make([]byte, 4000)}}
	}
	pay := func() *sim.Call { return c.Apply(sim.Once("pay"), sim.Add("n", -3, 0), long("paid")) }
	paid, repeated, unmet, withdrawn := pay(), pay(), c.Apply(sim.Add("n", -3, 0), long("unmet")), c.Apply(long("held"))
	w.Run(2 * time.Second)
	withdrawn.Release()
	w.Run(10 * time.Second)
	held.Release()
	for name, c := range map[string]struct {
		*sim.Call
		err     error
		verdict job.Verdict
	}{
		"a job":                 {paid, nil, job.Done},
		"its repeat":            {repeated, session.ErrAlreadyCommitted, 0},
		"an unmet condition":    {unmet, nil, job.BelowFloor},
		"one that is withdrawn": {withdrawn, session.ErrClosed, 0},
	} {
		r := &c.Request
		if r.Op.Verb != wire.Acquire || !c.Ended || c.Granted || !errors.Is(c.Err, c.err) || c.Err == nil && r.Job.Verdict != c.verdict {
			t.Errorf("%s has gone as %v, and ended %v with %v and the verdict %v", name, r.Op.Verb, c.Ended, c.Err, r.Job.Verdict)
		}
	}
	read := c.Get("held", "n", "paid", "unmet")
	w.need("a read", read.AwaitEnd(5*time.Second))
	if got := []int{len(read.Value(0)), len(read.Value(2)), len(read.Value(3))}; read.Value(1) != "2" || !slices.Equal(got, []int{0, 4000, 0}) {
		t.Errorf("the balance is %q, and the other values have %d bytes", read.Value(1), got)
	}
}

// The outage begins once the commit is sent, so only the deadline in it can stop the write. The read shows that its lock is free.
func TestAnApplyUnderLocksKeepsItsLimitThroughAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	c := w.client(5 * time.Minute)
	w.timePuts(c, 1)
	w.delay(200*ms, sim.To(w.Leader(0)), func(p *sim.Packet) bool { return p.From == c.Node || sim.Is[*wire.Offers](p) })
	var calls []*sim.Call
	for i := range 12 {
		calls = append(calls, putOf(c, fmt.Sprint(i), 4000))
	}
	late := calls[9]                            // others wait behind it, so its commit is relayed
	late.Request.Deadline = c.Now() + time.Hour // or it gives up in the outage, with the outcome unknown
	sent := w.sent(sim.To(w.Witnesses...), func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Relay)
		return ok && slices.ContainsFunc(m.Frames, func(f wire.Frame) bool { return commits(&f, late.Request.Op.Number) })
	})
	w.need("its commit", w.Until(10*time.Second, func() bool { return *sent > 0 }))
	for _, n := range w.Servers() {
		n.Pause()
		w.After(wire.JobWindow, n.Resume)
	}
	w.Run(wire.JobWindow)
	w.Run(5 * time.Second)
	read := w.client(0).Get("9")
	w.need("a read", read.AwaitEnd(10*time.Second))
	if read.Err != nil || read.Value(0) != "" || !errors.Is(late.Err, session.ErrLate) {
		t.Errorf("after its 54 s, the Apply has ended with %v, and a read finds %d bytes (%v)", late.Err, len(read.Value(0)), read.Err)
	}
}

func commits(f *wire.Frame, number uint64) (found bool) {
	var op wire.Op
	_ = op.ReadEach(f.Ops, func() bool {
		found = op.Verb == wire.Commit && op.Number == number
		return !found
	})
	return found
}
