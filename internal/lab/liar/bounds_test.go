// These tests take gigabytes, which the race detector would multiply.

//go:build !race

package liar_test

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const fullPerCommit = wire.MaxRequest / wire.MaxValue

func fullValue(i int) string { return fmt.Sprintf("%04d", i) + strings.Repeat("x", wire.MaxValue-4) }

// ask requests n records, so many at a time.
func ask(c *sim.Client, claim func(string) wire.Claim, n, each int) (calls []*sim.Call) {
	for from := 0; from < n; from += each {
		calls = append(calls, c.Acquire(claims(claim, from, each)...))
	}
	return calls
}

// fill commits a full value to each record.
func (w *world) fill(calls []*sim.Call) {
	// Garbage would double what the test takes, on a machine that runs other packages' tests too.
	before := debug.SetMemoryLimit(1 << 30)
	w.t.Cleanup(func() { debug.SetMemoryLimit(before) })
	for i, call := range calls {
		w.need("a writer's grant", call.AwaitGrant(time.Second))
		var values []string
		for j := range fullPerCommit {
			values = append(values, fullValue(i*fullPerCommit+j))
		}
		call.Commit(values...)
		w.need("a commit", call.AwaitEnd(time.Second))
	}
}

// Together the values are more than a message holds.
const grown = 5 * wire.EarlierMaxRecords

func TestWaiterIsServedThoughItsValuesOutgrowAMessage(t *testing.T) {
	lengthy.Test(t)
	for _, each := range []int{wire.EarlierMaxRecords, grown} {
		t.Run(fmt.Sprint(each, " in a request"), func(t *testing.T) { outgrowAMessage(t, each) })
	}
}

func outgrowAMessage(t *testing.T, each int) {
	w := newWorld(t, sim.Config{})
	writer, reader := w.client(0), w.client(0)
	writes, gates := ask(writer, sim.Exclusive, grown, fullPerCommit), ask(writer, sim.Exclusive, grown, each)
	w.Run(50 * ms)
	reads := ask(reader, sim.Shared, grown, each)
	w.Run(50 * ms)
	w.fill(writes)
	for _, gate := range gates {
		gate.Release()
	}
	for i, read := range reads {
		w.need("the reader's grant", read.AwaitGrant(time.Minute))
		if read.Value(1) != fullValue(i*each+1) {
			t.Fatal("a wrong value")
		}
	}
	w.clears()
}

func TestWaiterThatReadsKeepsItsSessionAsItsValuesGrow(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, sim.Config{})
	writer, reader := w.client(time.Minute), w.client(time.Minute)
	writes := ask(writer, sim.Exclusive, grown, fullPerCommit)
	w.Run(50 * ms)
	reads := ask(reader, sim.Shared, grown, fullPerCommit)
	w.Run(50 * ms)
	w.fill(writes)
	if w.Run(2 * time.Second); slices.ContainsFunc(reads, func(c *sim.Call) bool { return !c.Valid() }) {
		t.Error("the reader lacks a grant")
	}
}

// checkpointSize is the size of a witness's checkpoint.
func (w *world) checkpointSize(t *testing.T, n *sim.Node) (size int) {
	if err := w.Idle(n.Witness(0).Replica).Save(func(chunk []byte) error { size += len(chunk); return nil }); err != nil {
		t.Fatal(err)
	}
	return size
}

func TestWorkerInACrashLoopIsServedAtOnceAndLeavesLittle(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, sim.Config{})
	worker := w.client(wire.MaxLease)
	w.fill(ask(worker, sim.Exclusive, wire.EarlierMaxRecords, fullPerCommit))
	paused := worker.Acquire(sim.Exclusive("paused"))
	w.need("a grant", paused.AwaitGrant(time.Second))
	worker.Pause()
	for range 14 {
		c := worker.Another()
		w.need("a grant after a restart", c.Acquire(claims(sim.Shared, 0, wire.EarlierMaxRecords)...).AwaitGrant(50*ms))
		c.Kill()
		w.Run(500 * ms)
	}
	w.Run(5 * time.Second)
	if size := w.checkpointSize(t, w.Witnesses[0]) - wire.EarlierMaxRecords*wire.MaxValue; size > 130<<20 {
		t.Errorf("one key's dead sessions take %d MiB", size>>20)
	}
	worker.Resume()
	if paused.Commit("1"); !paused.AwaitEnd(time.Second) {
		t.Errorf("a paused holder with the same key has lost its lock: %v", paused.Err)
	}
	w.clears()
}

func (w *world) limitSessions(n int) {
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: n, Tickets: 1 << 20, Bytes: 1 << 20, Unread: 1 << 20, Silence: time.Hour}
	}
}

func TestKeyAtItsLimitOfSessionsIsNoExcuseToCensorIt(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.limitSessions(1)
	w.contend(10 * ms)
	w.Run(100 * ms)
	leader := w.Leader(0)
	w.cheat(leader, "censor-writer")
	w.need("the finding", w.within(2*time.Second, func() bool { return w.charged(w.Witnesses[0], leader, evidence.WithheldFrame) != nil }))
}

func TestKeyWithTooManySessionsIsToldSoAndNobodyIsBlamed(t *testing.T) {
	w := newWorld(t, sim.Config{Hasty: true})
	w.limitSessions(2)
	w.busy(2)
	first := w.client(0)
	for _, c := range []*sim.Client{first, first.Another()} {
		call := c.Acquire(sim.Shared("a"))
		w.need("a grant", call.AwaitGrant(time.Second))
		call.Release()
	}
	third := first.Another()
	for range 5 {
		call := third.Acquire(sim.Shared("a"))
		if call.AwaitEnd(time.Second); !errors.Is(call.Err, session.ErrDenied) || !strings.Contains(call.Err.Error(), "sessions") {
			t.Fatalf("one session too many: %v", call.Err)
		}
	}
	call := first.Acquire(sim.Shared("a"))
	w.need("a grant to an older session", call.AwaitGrant(50*ms))
	w.need("a grant to another key", w.serves())
	w.clears()
	w.Suspend(wire.ForgetAfter + 2*time.Minute)
	w.Run(time.Second)
	w.need("a grant once a session is forgotten", third.Acquire(sim.Shared("a")).AwaitGrant(5*time.Second))
}

func TestAKeysDeadSessionsDoNotShutItOut(t *testing.T) {
	const lease = 30 * time.Second
	for name, limits := range map[string]cluster.Limits{"sessions": {Sessions: 4, Tickets: 1 << 20}, "tickets": {Sessions: 100, Tickets: 40}} {
		w := newWorld(t, sim.Config{})
		limits.Bytes, limits.Unread, limits.Silence = 1<<20, 1<<20, 3*time.Second
		w.File.Limits = func(uint16, uint64) cluster.Limits { return limits }
		c := w.client(lease)
		for range 4 {
			w.need("a grant", c.Acquire(claims(sim.Shared, 0, 10)...).AwaitGrant(time.Second))
			c.Kill()
			c = c.Another()
		}
		w.Run(10 * time.Second)
		w.need("a grant in spite of dead workers' "+name, c.Acquire(sim.Shared("free")).AwaitGrant(50*ms))
		w.clears()
	}
}

func TestACrashLoopOfTransfersNeverUsesUpItsKeysSessions(t *testing.T) {
	lengthy.Test(t)
	const limit = 12
	w := newWorld(t, sim.Config{Shards: 2})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: limit, Tickets: 1 << 20, Bytes: 1 << 20, Unread: 1 << 20, Silence: 3 * time.Second}
	}
	a, b := sim.Exclusive(w.record("a", 0)), sim.Exclusive(w.record("b", 1))
	idle := w.client(time.Second)
	w.commit(w.hold(idle, a, b), "x", "x")
	first := idle.Session(0).Current()
	for range 4 * limit {
		c := idle.Another()
		w.commit(w.hold(c, a, b), "x", "x")
		c.Kill()
		w.Run(1500 * ms)
	}
	if w.hold(idle, a, b); idle.Session(0).Current() != first {
		t.Error("a client that began within the limit has been forgotten")
	}
	w.clears()
}

func TestAnIdleGuestsNextApplyHasAKnownOutcome(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 2, Tickets: 1 << 20, Bytes: 1 << 20, Unread: 1 << 20, Silence: 3 * time.Second}
	}
	c := w.client(time.Second)
	for range 2 {
		w.commit(w.hold(c, sim.Exclusive("a")), "0")
		c.Kill()
		c = c.Another()
	}
	w.Run(5 * time.Second)
	sessions, applied := map[wire.SessionID]bool{}, 0
	for idle := time.Duration(0); idle < 7*time.Second; idle += 150 * ms {
		w.Run(idle)
		call := c.Apply(sim.Add("a", 1, 0))
		if w.Until(time.Second, func() bool { return call.Ended }); !call.Ended || call.Err != nil {
			t.Fatalf("after %v of rest, an Apply has ended: %v, with %v", idle, call.Ended, call.Err)
		}
		sessions[c.Session(0).Current()], applied = true, applied+1
	}
	if len(sessions) == 1 {
		t.Fatal("cannot stage: the guest is never forgotten")
	}
	if got := string(w.hold(c, sim.Shared("a")).Request.Records[0].Value); got != strconv.Itoa(applied) {
		t.Errorf("%d calls have added %s", applied, got)
	}
	w.clears()
}

// A dropped session makes its next request overdue, and thousands of those at once are a storm.
func TestIdleClientsLeaveTooLittleUnreadToBeDropped(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 100, Tickets: 1 << 20, Bytes: 64 << 10, Unread: 1 << 20, Silence: 3 * time.Second}
	}
	first := w.client(0)
	var clients []*sim.Client
	for range 10 {
		c := first.Another()
		call := c.Acquire(claims(sim.Shared, 0, 32)...)
		w.need("a grant", call.AwaitGrant(time.Second))
		call.Release()
		w.need("its release", call.AwaitEnd(time.Second))
		clients = append(clients, c)
		w.Run(500 * ms)
	}
	w.Run(5 * time.Second)
	frames := w.sent(sim.Is[*wire.Frame])
	if w.Run(3 * time.Second); *frames > 0 {
		t.Errorf("idle clients have sent %d more frames", *frames)
	}
	for _, c := range clients {
		w.need("a grant after a rest", c.Acquire(sim.Shared("later")).AwaitGrant(50*ms))
	}
}
