package liar_test

import (
	"errors"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// again makes a call over and over, and checks each that has run.
func (w *world) again(think time.Duration, call func() *sim.Call, check func(*sim.Call)) {
	w.After(time.Duration(w.rng.Int64N(int64(think))), func() {
		c := call()
		c.Changed = func() {
			if c.Err == nil {
				check(c)
			}
			w.again(think, call, check)
		}
	})
}

// jobs counts a record up by Apply, reads it by Get and under a lock, and keeps trying to overdraw another.
func (w *world) jobs() {
	const name, think = "hot sum", 8 * ms
	adder, reader, debtor := w.client(0), w.client(0), w.client(0)
	counted := func(c *sim.Call) {
		if n, _ := strconv.Atoi(c.Value(0)); uint64(n) != c.Request.Records[0].Version {
			w.Failf("%q after %d additions", c.Value(0), c.Request.Records[0].Version)
		}
	}
	w.again(think, func() *sim.Call { return adder.Apply(sim.Add(name, 1, math.MinInt64)) }, counted)
	w.again(think, func() *sim.Call { return reader.Get(name) }, counted)
	w.work(w.client(0), sim.Shared(name), 2*think)
	w.again(think, func() *sim.Call { return debtor.Apply(sim.Add("hot and empty", -1, 0)) }, func(c *sim.Call) {
		if c.Request.Job.Verdict != job.BelowFloor || c.Value(0) != "" {
			w.Failf("an account with %q was overdrawn", c.Value(0))
		}
	})
}

func TestAnApplyThatIsStampedAfterItsIDHasLapsedWritesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.File.Retention = time.Second
	pay := func(c *sim.Client, account string) *sim.Call { return c.Apply(sim.Once("job"), sim.Add(account, 1, 0)) }
	paid := func(call *sim.Call) bool { return call.AwaitEnd(time.Second) && call.Request.Job.Verdict == job.Done }
	leader, doomed, other := w.Leader(0), w.client(0), w.client(0)
	doomed.Issued, other.Issued = 1, 1
	w.orders[leader] = liar.Orders{Cheat: liar.LapsedApply}
	w.Drop(sim.From(doomed.Node), sim.Is[*wire.Relay])
	pay(doomed, "account")
	w.Run(100 * ms)
	doomed.Kill()
	w.need("the redelivered payment", paid(pay(other, "account")))

	w.Run(liar.LapsesWithin(w.File.Retention) - time.Second)
	sessions := w.Witnesses[0].Witness(0).Status().Sessions
	w.need("the kept frame to be stamped", w.within(2*time.Second, func() bool { return w.Witnesses[0].Witness(0).Status().Sessions > sessions }))
	read := other.Get("account")
	if !read.AwaitEnd(time.Second) || read.Value(0) != "1" {
		t.Errorf("the account has %q: %v", read.Value(0), read.Err)
	}
	again := pay(other, "another")
	w.need("the id to have lapsed", w.within(time.Second, func() bool { return errors.Is(again.Err, session.ErrTooOld) }))
}

func TestAnApplyThatIsHeldBackOrCensoredIsRecordedLikeAnyWrite(t *testing.T) {
	t.Parallel()
	for name, charge := range map[string]evidence.Charge{"hold-writes": evidence.HeldWrite, "censor-writer": evidence.WithheldFrame} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			leader := w.Leader(0)
			w.jobs()
			w.Run(50 * ms)
			w.cheat(leader, name)
			w.need("the evidence", w.within(3*time.Second, func() bool { return w.charged(w.Witnesses[0], leader, charge) != nil }))
		})
	}
}

// Any reader can make an Apply wait. The window must run from its call, and not from the last batch that its client happened to see.
func TestAShortWaitDoesNotMakeAnIdleClientsApplyLate(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 3})
	idle, reader := w.client(0), w.clientOf(w.Keys().Reader)
	w.need("a read", idle.Get("a").AwaitEnd(time.Second))
	w.Run(wire.JobWindow - 5*time.Second)
	hold := reader.Acquire(sim.Shared("a"), sim.Shared("b"))
	w.need("the reader's grant", hold.AwaitGrant(time.Second))
	calls := []*sim.Call{idle.Apply(sim.Add("a", 1, 0)), idle.Apply(sim.Once("job"), sim.Add("b", 1, 0))}
	w.Run(10 * time.Second)
	hold.Release()
	for _, c := range calls {
		if !c.AwaitEnd(time.Second) || c.Request.Job.Verdict != job.Done {
			t.Errorf("%q ended with %v", c.Request.Op.Claims[0].Name, c.Err)
		}
	}
}

func TestAnIdleClientsApplyKeepsItsPlace(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 3})
	idle, reader := w.client(0), w.clientOf(w.Keys().Reader)
	w.need("a read", idle.Get("a").AwaitEnd(time.Second))
	w.Run(wire.JobWindow - 5*time.Second)
	hold := reader.Acquire(sim.Shared("a"))
	w.need("the reader's grant", hold.AwaitGrant(time.Second))
	write := idle.Apply(sim.Add("a", 1, 0))
	w.Run(5 * time.Second)
	later := reader.Get("a")
	w.Run(5 * time.Second)
	hold.Release()
	w.need("both to end", write.AwaitEnd(time.Second) && later.AwaitEnd(time.Second))
	if write.Err != nil || later.Request.Records[0].Version != 1 {
		t.Errorf("the Apply ended with %v, and the read behind it saw version %d", write.Err, later.Request.Records[0].Version)
	}
}
