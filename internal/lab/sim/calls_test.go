package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// calls is a worker with a long lease, and two records that are in the first shard and the last.
type calls struct {
	*sim.World
	t      *testing.T
	worker *sim.Client
	names  []string
}

func TestCallsEndAlikeWithinAndAcrossShards(t *testing.T) {
	lengthy.Test(t)
	for name, test := range map[string]func(*calls){
		"an Apply behind a long hold":          func(c *calls) { c.lateApply(0) },
		"and with an outage meanwhile":         func(c *calls) { c.lateApply(65 * time.Second) },
		"an Apply that is just in time":        (*calls).timelyApply,
		"an Apply that an outage keeps unsent": (*calls).unsentApply,
		"an Apply sent to a paused leader":     (*calls).applyToAPausedLeader,
		"a call late in an outage":             (*calls).lateCall,
		"a Commit with time left":              func(c *calls) { c.endsAfterAnOutage("1") },
		"a Commit that needs room":             func(c *calls) { c.endsAfterAnOutage(strings.Repeat("x", 1000)) },
		"a Release with time left":             func(c *calls) { c.endsAfterAnOutage("") },
		"a Commit without a deadline":          (*calls).commitGivesUp,
		"a shard that reopens":                 func(c *calls) { c.queuedWhileFull(true, nil, "1") },
		"a shard that stays full":              func(c *calls) { c.queuedWhileFull(false, session.ErrFull, "") },
	} {
		for _, shards := range []int{1, 2} {
			t.Run(fmt.Sprint(name, ", shards: ", shards), func(t *testing.T) {
				t.Parallel()
				w := start(t, sim.Config{Witnesses: 3, Shards: shards})
				names := []string{onEachShard(w, "a")[0], onEachShard(w, "b")[shards-1]}
				test(&calls{w, t, w.AddClient(cluster.Worker, wire.MaxLease), names})
			})
		}
	}
}

// An Apply that was sent before an outage may run just after it, past its window, since nothing can reach it meanwhile.
func TestAnApplyThatAnOutageCatchesIsToldTheTruth(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const outage = 65 * time.Second
	for n := range 48 {
		shards, paused, queued, into := 1+n%2, n/2%2 == 1, n/4%2 == 1, time.Duration(n/8*n/8)*200*time.Microsecond
		w := start(t, sim.Config{Witnesses: 3, Shards: shards})
		c := &calls{w, t, w.AddClient(cluster.Worker, wire.MaxLease), []string{onEachShard(w, "a")[0], onEachShard(w, "b")[shards-1]}}
		whole(t, c.worker, c.names) // so that it has its links
		blocker := c.blocker()
		if !queued {
			blocker.Release()
			blocker.AwaitEnd(time.Second)
		}
		began, call := c.Now(), c.apply()
		if c.Run(into); paused {
			each(c.Witnesses, (*sim.Node).Pause)
			c.After(outage, func() { each(c.Witnesses, (*sim.Node).Resume) })
		} else {
			c.outage(outage)
		}
		blocker.Release()
		call.AwaitEnd(outage + 10*time.Second)
		took := c.Now() - began
		c.Run(outage + 15*time.Second - took)
		switch {
		case !call.Ended:
			t.Fatalf("case %d has not ended", n)
		case call.Err == nil:
			c.has("1")
		case !errors.Is(call.Err, session.ErrUnknownOutcome):
			c.has("")
		}
	}
}

func (c *calls) outage(d time.Duration) {
	each(c.Witnesses, (*sim.Node).Kill)
	c.After(d, func() { each(c.Witnesses, (*sim.Node).Start) })
}

func (c *calls) blocker() *sim.Call {
	return hold(c.t, c.AddClient(cluster.Worker, wire.MaxLease), c.names[1:])
}

func (c *calls) ask(r session.Request) *sim.Call {
	r.Op = session.Op{Verb: wire.Acquire, Claims: exclusive(c.names)}
	return c.worker.Ask(r)
}

// apply makes both records 1, by the steps that package lockledger takes.
func (c *calls) apply() *sim.Call {
	if c.Shards == 1 {
		return c.worker.Apply(sim.Add(c.names[0], 1, 0), sim.Add(c.names[1], 1, 0))
	}
	call := c.ask(session.Request{RunBy: c.worker.Now() + wire.JobWindow})
	call.Changed = func() { call.Commit("1", "1") }
	return call
}

// ends checks a call's error, that it comes within a few seconds after so long, and what the records then hold.
func (c *calls) ends(call *sim.Call, after time.Duration, want error, value string) {
	c.t.Helper()
	began := c.Now()
	if call.AwaitEnd(after + 5*time.Second); !call.Ended || !errors.Is(call.Err, want) || c.Now()-began < after {
		c.t.Fatalf("after %v: ended %v with %v, want %v after %v", c.Now()-began, call.Ended, call.Err, want, after)
	}
	c.Until(time.Minute, func() bool { return !slices.ContainsFunc(c.Witnesses, func(n *sim.Node) bool { return !n.Up() }) })
	if value != "?" {
		c.has(value)
	}
}

func (c *calls) has(value string) {
	c.t.Helper()
	if got := whole(c.t, c.AddClient(cluster.Worker, 0), c.names); got != value {
		c.t.Fatalf("the records have %.20q, want %.20q", got, value)
	}
}

func (c *calls) lateApply(outage time.Duration) {
	blocker, call := c.blocker(), c.apply()
	c.Run(2 * time.Second)
	after := wire.JobWindow - 3*time.Second
	if outage > 0 {
		c.outage(outage)
	}
	if outage > 0 && c.Shards == 1 {
		after = outage // it has been sent, so only the cluster can say that it has not run
	}
	c.ends(call, after, session.ErrLate, "?")
	c.Run(5 * time.Second)
	blocker.Release()
	c.has("")
}

func (c *calls) timelyApply() {
	blocker, call := c.blocker(), c.apply()
	c.Run(wire.JobWindow - 2*time.Second)
	blocker.Release()
	c.ends(call, 0, nil, "1")
}

func (c *calls) unsentApply() {
	call := c.ask(session.Request{RunBy: c.worker.Now() + wire.JobWindow})
	call.AwaitGrant(time.Second)
	c.outage(time.Minute)
	c.Run(20 * time.Second) // by now the session makes no frames
	call.Request.Deadline = c.worker.Now() + time.Hour
	call.Commit("1", "1")
	c.ends(call, wire.JobWindow-22*time.Second, session.ErrLate, "")
}

// The leader finds the write in its socket when it goes on, and the log has not aged meanwhile.
func (c *calls) applyToAPausedLeader() {
	const outage = 65 * time.Second
	whole(c.t, c.worker, c.names) // so that it has its links
	pause := func() {
		each(c.Coordinators, (*sim.Node).Pause)
		c.After(outage, func() { each(c.Coordinators, (*sim.Node).Resume) })
	}
	var call *sim.Call
	if c.Shards == 1 {
		pause()
		call = c.apply()
	} else {
		call = c.ask(session.Request{RunBy: c.worker.Now() + wire.JobWindow})
		call.AwaitGrant(time.Second)
		pause()
		call.Commit("1", "1")
	}
	call.Request.Deadline = c.worker.Now() + time.Hour
	c.ends(call, outage, session.ErrLate, "")
}

func (c *calls) lateCall() {
	put(c.t, c.worker, c.names[0], "")
	c.outage(2*session.Patience + 15*time.Second)
	first := c.ask(session.Request{})
	c.Run(session.Patience - time.Second)
	second := c.ask(session.Request{})
	c.Run(20 * time.Second)
	third := c.ask(session.Request{})
	third.Changed = func() { third.Commit("1", "1") }
	if !errors.Is(first.Err, session.ErrUnavailable) {
		c.t.Fatalf("the first call has ended with %v", first.Err)
	}
	c.ends(second, session.Patience-20*time.Second, session.ErrUnavailable, "?")
	c.ends(third, 0, nil, "1")
}

// endsAfterAnOutage commits a value, or releases if that is empty.
func (c *calls) endsAfterAnOutage(value string) {
	call := hold(c.t, c.worker, c.names)
	c.outage(session.Patience + 10*time.Second)
	if call.Request.Deadline = c.worker.Now() + time.Minute; value == "" {
		call.Release()
	} else {
		call.Commit(value, value)
	}
	c.ends(call, session.Patience+10*time.Second, nil, value)
}

func (c *calls) commitGivesUp() {
	call := c.ask(session.Request{Deadline: c.worker.Now() + time.Hour})
	call.AwaitGrant(time.Second)
	c.outage(time.Minute)
	call.Request.Deadline = 0
	call.Commit("1", "1")
	c.ends(call, session.Patience, session.ErrUnknownOutcome, "?")
}

func (c *calls) queuedWhileFull(reopens bool, want error, value string) {
	last := uint16(c.Shards - 1)
	fill(c.t, c.World, last)
	blocker, call := c.blocker(), c.apply()
	if c.Run(time.Second); reopens {
		each(c.Witnesses, func(n *sim.Node) { n.Capacity = 0 })
	}
	c.Run(5 * time.Second)
	blocker.Release()
	c.ends(call, 0, want, value)
}

// The worker's first frame is the only one that the cluster could take again.
func TestAnApplyWhoseReplyIsLostUntilItsSessionIsForgottenRunsOnce(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 3})
	fresh, known := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)
	commit := hold(t, known, []string{"c"})
	replies := w.Drop(sim.Is[*wire.Delivery], sim.To(fresh.Node, known.Node))
	lost := []*sim.Call{fresh.Apply(sim.Add("a", 1, 0)), known.Apply(sim.Add("b", 1, 0)), commit}
	for _, call := range lost {
		call.Request.Deadline = known.Now() + time.Hour
	}
	commit.Commit("1")
	w.Run(time.Second)
	apart := w.Isolate(fresh.Node, known.Node)
	w.Run(wire.ForgetAfter + 2*time.Minute)
	replies.Remove()
	apart.Remove()
	for i, call := range lost {
		if call.Ended {
			t.Fatalf("call %d has not waited: %v", i, call.Err)
		}
	}
	w.Run(10 * time.Second)
	for i, call := range lost {
		if !errors.Is(call.Err, session.ErrUnknownOutcome) {
			t.Errorf("call %d: ended %v with %v", i, call.Ended, call.Err)
		}
		expect(t, known, string(rune('a'+i)), "1")
	}
}

func TestAWaiterThatIsSlowToRejoinAfterAnOutageKeepsItsPlace(t *testing.T) {
	w := start(t, sim.Config{Witnesses: 3})
	holder, c := hold(t, w.AddClient(cluster.Worker, time.Minute), []string{"a"}), w.AddClient(cluster.Worker, wire.MinLease)
	waiter := c.Acquire(sim.Exclusive("a"))
	w.Run(time.Second)
	outage, dialling := w.Drop(func(*sim.Packet) bool { return true }), w.Isolate(c.Node)
	w.Run(3 * time.Second)
	outage.Remove()
	w.Run(1300 * time.Millisecond)
	dialling.Remove()
	w.Run(3 * time.Second)
	if holder.Release(); !waiter.AwaitGrant(time.Second) {
		t.Fatalf("the waiter has ended with %v", waiter.Err)
	}
}

func TestASavedTransferWaitsOnlySoLongForItsPinsShard(t *testing.T) {
	w := start(t, sim.Config{Witnesses: 3, Shards: 2})
	c := w.AddClient(cluster.Worker, wire.MaxLease)
	call := hold(t, c, onEachShard(w, ""))
	w.Drop(func(p *sim.Packet) bool { return p.Shard == 1 })
	call.Request.Deadline = c.Now() + time.Hour
	if call.Commit("1", "1"); !call.AwaitEnd(session.Patience + 5*time.Second) {
		t.Fatalf("ended %v with %v", call.Ended, call.Err)
	}
}
