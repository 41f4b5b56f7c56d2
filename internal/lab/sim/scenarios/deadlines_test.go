package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestACallWithANearDeadlineKeepsItsTurnAfterSlowRounds(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 0)
	hold(t, c, "first")
	for range 8 {
		w.After(500*time.Millisecond, w.Hold(sim.To(c.Node)).Release)
		c.Get("slow").AwaitEnd(soon)
	}
	earlier, later := c.AcquireWithin(300*time.Millisecond, sim.Exclusive("a")), c.Acquire(sim.Exclusive("a"))
	for n := range 1000 { // more than the window takes
		c.Acquire(sim.Exclusive(fmt.Sprint(n)))
	}
	w.Until(250*time.Millisecond, func() bool { return earlier.Granted || later.Granted })
	if !earlier.Granted || later.Granted {
		t.Errorf("the earlier call is granted %v, and the later %v", earlier.Granted, later.Granted)
	}
}

func TestNoCallIsRefusedForAnOutageThatItOutlasts(t *testing.T) {
	lengthy.Test(t)
	for _, outage := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c := w.AddClient(cluster.Worker, 0)
			hold(t, c, "first")
			w.After(outage, w.Hold(sim.To(c.Node)).Release)
			var calls []*sim.Call
			for n := range 4000 {
				claim := []func(string) wire.Claim{sim.Shared, sim.Exclusive}[n%2]
				calls = append(calls, c.AcquireWithin(outage+time.Second, claim(fmt.Sprint(n))))
				if w.Run(outage / 3000); n%100 == 0 {
					w.After(20*time.Millisecond, c.AcquireWithin(20*time.Millisecond, sim.Exclusive("hurried")).Release)
				}
			}
			w.Run(time.Second)
			for n, call := range calls {
				if !call.Granted {
					t.Fatalf("call %d has no grant: %v", n, call.Err)
				}
			}
		})
	}
}

func TestAnOverloadedClientRefusesCallsAndKeepsTheRestInOrder(t *testing.T) {
	const deadline = 250 * time.Millisecond
	w := newWorld(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 0)
	held := hold(t, c, "first")
	for _, n := range w.Servers() {
		n.Bandwidth = 50_000
	}
	var calls []*sim.Call
	for range 20_000 {
		call := c.AcquireWithin(deadline, sim.Shared("a"))
		call.Changed = call.Release
		w.After(deadline, call.Release)
		calls = append(calls, call)
		w.Run(200 * time.Microsecond)
	}
	w.Run(time.Second)
	var last uint64
	var granted, refused int
	for n, call := range calls {
		if errors.Is(call.Err, session.ErrOverloaded) {
			refused++
		} else if call.Granted {
			ticket := call.Request.Records[0].Ticket
			if ticket <= last {
				t.Fatalf("call %d has passed an earlier one", n)
			}
			granted, last = granted+1, ticket
		}
	}
	if expired := len(calls) - granted - refused; granted == 0 || refused < 10*expired || refused == 0 || !held.Valid() {
		t.Errorf("%d calls were granted, %d refused and %d left to their deadlines; the lock is kept: %v", granted, refused, expired, held.Valid())
	}
}

// The calls that fail in an outage, and its backlog, are no sign of an overload.
func TestNoCallIsRefusedAfterAnOutageThatOutlastsItsDeadline(t *testing.T) {
	lengthy.Test(t)
	const ms = time.Millisecond
	for _, c := range []struct{ outage, deadline, every time.Duration }{
		{250 * ms, 100 * ms, ms}, // too short for an answer to be overdue
		{1000 * ms, 1000 * ms, ms},
		{1500 * ms, 1000 * ms, ms},
		{1500 * ms, 250 * ms, ms},
		{6000 * ms, 5000 * ms, ms / 5}, // the process has very many unsent
	} {
		t.Run(fmt.Sprint(c.outage, " ", c.deadline), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			client := w.AddClient(cluster.Worker, 0)
			hold(t, client, "first")
			w.After(200*ms, func() { w.After(c.outage, w.Hold(sim.To(client.Node)).Release) })
			expectNoRefusal(t, w, callSteadily(w, client, c.outage+time.Second, c.every, c.deadline))
		})
	}
}

// Each outage but the first begins while the last one's backlog keeps the window full.
func TestNoCallIsRefusedAfterOutagesInQuickSuccession(t *testing.T) {
	const ms, outages = time.Millisecond, 3
	for _, c := range []struct{ outage, between, deadline time.Duration }{
		{400 * ms, 100 * ms, 250 * ms},
		{1500 * ms, 30 * ms, 1000 * ms},
	} {
		t.Run(fmt.Sprint(c.outage), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			w.Latency = 10 * ms
			client := w.AddClient(cluster.Worker, 0)
			hold(t, client, "first")
			for n := range outages {
				w.After(200*ms+time.Duration(n)*(c.outage+c.between), func() { w.After(c.outage, w.Hold(sim.To(client.Node)).Release) })
			}
			expectNoRefusal(t, w, callSteadily(w, client, outages*(c.outage+c.between)+time.Second, ms, c.deadline))
		})
	}
}

func callSteadily(w *sim.World, client *sim.Client, span, every, deadline time.Duration) (calls []*sim.Call) {
	for n := range int(span / every) {
		call := client.AcquireWithin(deadline, []func(string) wire.Claim{sim.Shared, sim.Exclusive}[n%2](fmt.Sprint(n)))
		call.Changed = call.Release
		w.After(deadline, call.Release)
		calls = append(calls, call)
		w.Run(every)
	}
	return calls
}

// Such a call comes to its second shard with little time left, which it has not lost to a full window.
func TestNoCallAcrossShardsIsRefusedAfterAnOutage(t *testing.T) {
	const outage, deadline = 1500 * time.Millisecond, time.Second
	w := newWorld(t, sim.Config{Shards: 2})
	w.Latency = 20 * time.Millisecond
	for _, n := range w.Servers() {
		n.Bandwidth = 600_000
	}
	client := w.AddClient(cluster.Worker, 0)
	var names [2][]string
	for n := 0; min(len(names[0]), len(names[1])) < 3000; n++ {
		shard := w.File.ShardOf([]byte(fmt.Sprint(n)))
		names[shard] = append(names[shard], fmt.Sprint(n))
	}
	w.After(500*time.Millisecond, func() { w.After(outage, w.Hold(sim.To(client.Node)).Release) })
	var calls []*sim.Call
	for n := range 3000 {
		both := []string{names[0][n], names[1][n]}
		slices.Sort(both)
		op := wire.Op{Verb: wire.Acquire, Claims: []wire.Claim{sim.Exclusive(both[0]), sim.Exclusive(both[1])}}
		call := client.Ask(session.Request{Op: session.OpOf(op), Deadline: client.Now() + deadline})
		call.Changed = call.Release
		w.After(deadline, call.Release)
		calls = append(calls, call)
		w.Run(time.Millisecond)
	}
	expectNoRefusal(t, w, calls)
}

func expectNoRefusal(t *testing.T, w *sim.World, calls []*sim.Call) {
	t.Helper()
	w.Run(time.Second)
	var refused int
	for _, call := range calls {
		if errors.Is(call.Err, session.ErrOverloaded) {
			refused++
		}
	}
	if last := calls[len(calls)-1]; refused > 0 || !last.Granted {
		t.Errorf("%d of %d calls were refused; the last was granted: %v", refused, len(calls), last.Granted)
	}
}

// A line that stops growing is no overload, however long it is.
func TestNoCallIsRefusedInABurstOrAQueueThatEndsInTime(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		calls int
		claim func(n int) wire.Claim
	}{
		"5,000 waiters for one record": {5000, func(int) wire.Claim { return sim.Exclusive("first") }},
		"25,000 workers start at once": {25_000, func(n int) wire.Claim { return sim.Shared(fmt.Sprint(n)) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			client := w.AddClient(cluster.Worker, 0)
			w.After(time.Second, hold(t, client, "first").Release)
			for _, n := range w.Servers() {
				n.Bandwidth = 600_000
			}
			var calls []*sim.Call
			for n := range c.calls {
				call := client.AcquireWithin(time.Minute, c.claim(n))
				call.Changed = call.Release
				calls = append(calls, call)
				w.Run(10 * time.Microsecond)
			}
			calls[len(calls)-1].AwaitGrant(time.Minute)
			expectNoRefusal(t, w, calls)
		})
	}
}

// The backlog takes over a quarter of a call's time to work off, but it only shrinks.
func TestNoCallIsRefusedBehindAnOutagesLongBacklog(t *testing.T) {
	const outage, deadline = 3 * time.Second, 5 * time.Second
	w := newWorld(t, sim.Config{})
	client := w.AddClient(cluster.Worker, 0)
	hold(t, client, "first")
	for _, n := range w.Servers() {
		n.Bandwidth = 600_000
	}
	w.After(200*time.Millisecond, func() { w.After(outage, w.Hold(sim.To(client.Node)).Release) })
	var calls []*sim.Call
	for n := range 50_000 {
		call := client.AcquireWithin(deadline, sim.Shared(fmt.Sprint(n)))
		call.Changed = call.Release
		calls = append(calls, call)
		w.Run(time.Second / 10_000)
	}
	w.Run(deadline)
	expectNoRefusal(t, w, calls)
}
