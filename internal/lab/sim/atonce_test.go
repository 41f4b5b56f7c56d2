package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tests requests that ask all their shards at once.

// regular returns a client whose sessions have all begun.
func regular(t *testing.T, w *sim.World, lease time.Duration) *sim.Client {
	t.Helper()
	c := w.AddClient(cluster.Worker, lease)
	whole(t, c, onEachShard(w, "first"))
	w.Run(100 * time.Millisecond)
	return c
}

func inShard(shard uint16) func(*sim.Packet) bool {
	return func(p *sim.Packet) bool { return p.Shard == shard }
}

func wantFree(t *testing.T, c *sim.Client, name string) {
	t.Helper()
	try := c.Try(sim.Exclusive(name))
	if !try.AwaitGrant(time.Second) {
		t.Fatalf("%s is not free: %v", name, try.Err)
	}
	try.Release()
	try.AwaitEnd(time.Second)
}

func TestATransferAcrossShardsTakesTwoRounds(t *testing.T) {
	w := start(t, sim.Config{Shards: 4, Latency: 5 * time.Millisecond})
	c, names := regular(t, w, 0), onEachShard(w, "")
	took := func(names []string) time.Duration {
		began := w.Now()
		for range 30 {
			call := hold(t, c, names)
			if call.Commit(slices.Repeat([]string{"x"}, len(names))...); !call.AwaitEnd(time.Second) {
				t.Fatal(call.Err)
			}
		}
		return w.Now() - began
	}
	within := took(names[:1])
	for _, shards := range []int{2, 4} {
		ratio := float64(took(names[:shards])) / float64(within)
		if t.Logf("%d shards take %.2f times as long as one", shards, ratio); ratio > 1.3 {
			t.Fail()
		}
	}
}

// The worker is far from the higher shard, and the other client near.
func TestACommitAcrossShardsFreesItsLocksBeforeItReturns(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, other, names := regular(t, w, 0), regular(t, w, 0), onEachShard(w, "")
	call := hold(t, c, names)
	far := w.Hold(sim.From(c.Node), inShard(1))
	call.Commit("x", "x")
	returned := call.AwaitEnd(100*time.Millisecond) && call.Err == nil
	try := other.Try(sim.Exclusive(names[1]))
	try.AwaitGrant(100 * time.Millisecond)
	knownbug.Shows(t, "commit-leaves-locks-a-round", returned && errors.Is(try.Err, session.ErrBusy), "a try is busy after the commit has returned")
	far.Release()
	if got := whole(t, other, names); got != "x" {
		t.Errorf("the records have %q", got)
	}
}

func TestAWaiterHoldsNothingInHigherShardsAndKeepsItsPlace(t *testing.T) {
	for busy := range 3 {
		w := start(t, sim.Config{Shards: 4})
		c, other, names := regular(t, w, 0), regular(t, w, 0), onEachShard(w, "")
		holder := hold(t, other, names[busy:][:1])
		waiter := c.Acquire(exclusive(names)...)
		w.Run(50 * time.Millisecond)
		later := other.Acquire(exclusive(names[busy:])...)
		for _, name := range names[busy+1:] {
			w.Run(50 * time.Millisecond)
			put(t, other, name, "meanwhile")
		}
		if holder.Release(); !waiter.AwaitGrant(time.Second) || later.Granted || waiter.Value(3) != "meanwhile" {
			t.Fatalf("behind a holder in shard %d, granted: %v, with %v", busy, waiter.Granted, waiter.Err)
		}
		if waiter.Commit("x", "x", "x", "x"); !later.AwaitGrant(time.Second) || later.Value(3-busy) != "x" {
			t.Fatalf("the next in the queue: %v", later.Err)
		}
	}
}

func TestASilentShardKeepsNoTryHeldInHigherOnes(t *testing.T) {
	for silent := range uint16(2) {
		w := start(t, sim.Config{Shards: 3})
		c, other := regular(t, w, time.Minute), regular(t, w, 0)
		outage := w.Drop(inShard(silent))
		var calls []*sim.Call
		for _, when := range []string{"before the client has noticed", "after"} {
			names := onEachShard(w, when)
			calls = append(calls, c.Acquire(exclusive(names)...))
			w.Run(time.Second)
			wantFree(t, other, names[2])
		}
		outage.Remove()
		for _, call := range calls {
			if !call.AwaitGrant(10 * time.Second) {
				t.Fatal(call.Err)
			}
			if call.Commit("x", "x", "x"); !call.AwaitEnd(time.Second) {
				t.Fatal(call.Err)
			}
		}
	}
}

// The worker is cut off from the pin's shard before it can give its try back.
func TestATryThatIsAbortedCostsItsHomeNothing(t *testing.T) {
	for _, homeIsLate := range []bool{false, true} {
		w := start(t, sim.Config{Shards: 2})
		c, other, names := regular(t, w, time.Second), regular(t, w, time.Minute), onEachShard(w, "")
		holder := hold(t, other, names[:1])
		late := w.Hold(sim.From(c.Node), inShard(0), func(*sim.Packet) bool { return homeIsLate })
		tried, aborted := false, false
		cut := w.Drop(sim.From(c.Node), inShard(1), func(*sim.Packet) bool { return tried })
		w.Tap(func(p *sim.Packet) {
			tried = tried || p.To == c.Node && p.Shard == 1 && sim.Is[*wire.Delivery](p)
			m, carried := p.Message.(*wire.Carried)
			aborted = aborted || carried && m.Parcel.Facts[0].Kind == wire.Aborted
		})
		waiter := c.Acquire(exclusive(names)...)
		if !w.Until(5*time.Second, func() bool { return aborted }) {
			t.Fatal("no pin was aborted")
		}
		late.Release()
		cut.Remove()
		w.Run(3 * time.Second)
		if holder.Release(); !waiter.AwaitGrant(5 * time.Second) {
			t.Fatal(waiter.Err)
		}
		if waiter.Commit("x", "x"); !waiter.AwaitEnd(time.Second) || whole(t, other, names) != "x" {
			t.Fatalf("the commit ends with %v", waiter.Err)
		}
	}
}

// A home that is refused for lack of room comes again under another number, which its first pins do not name.
func TestAHomeThatIsSentAgainGetsNewPins(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	const plenty = 1 << 28
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: plenty, Tickets: 1, Bytes: plenty, Unread: plenty, Silence: time.Hour}
	}
	c, other, names := regular(t, w, time.Second), regular(t, w, 0), onEachShard(w, "")
	ballast := hold(t, c, onEachShard(w, "ballast")[:1])
	call := c.Acquire(exclusive(names)...)
	if call.AwaitGrant(200 * time.Millisecond) {
		t.Fatal("the home had room")
	}
	wantFree(t, other, names[1])
	if ballast.Release(); !call.AwaitGrant(5 * time.Second) {
		t.Fatal(call.Err)
	}
	w.Drop(sim.To(c.Node))
	call.Commit("x", "x")
	w.Run(20 * time.Millisecond)
	if c.Kill(); whole(t, other, names) != "x" {
		t.Error("the transfer is lost")
	}
}

func TestOneOfTwoTrysAcrossShardsWins(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	a, b, names := regular(t, w, 0), regular(t, w, 0), onEachShard(w, "")
	slow := []*sim.Rule{w.Hold(sim.From(a.Node), inShard(1)), w.Hold(sim.From(b.Node), inShard(0))}
	first, second := a.Try(exclusive(names)...), b.Try(exclusive(names)...)
	w.Run(20 * time.Millisecond)
	for _, rule := range slow {
		rule.Release()
	}
	if second.AwaitEnd(time.Second); !first.AwaitGrant(time.Second) || !errors.Is(second.Err, session.ErrBusy) {
		t.Errorf("they end with %v and %v", first.Err, second.Err)
	}
}

func TestAClientThatClosesAfterItsCommitLeavesTheWitnessesNothing(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, names, open := regular(t, w, 0), onEachShard(w, ""), 2
	call := hold(t, c, names)
	if call.Commit("x", "x"); !call.AwaitEnd(time.Second) {
		t.Fatal(call.Err)
	}
	slow := w.Hold(sim.From(c.Node), inShard(1))
	w.After(100*time.Millisecond, slow.Release)
	for shard := range uint16(2) {
		c.Do(shard, func() {
			c.Session(shard).Close(func() {
				open--
				w.Drop(sim.From(c.Node), inShard(shard))
			})
		})
	}
	w.Run(time.Second)
	if _, commits := w.Witnesses[0].Witness(0).Ledger.Unfinished(); open > 0 || commits > 0 {
		t.Errorf("%d sessions have not closed, and the home remembers %d commits", open, commits)
	}
}

// The caller gives up just as the answer to its try arrives.
func TestAnAcquireThatIsCancelledIsNeverBusy(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, names := regular(t, w, 0), onEachShard(w, "")
	hold(t, regular(t, w, 0), names[1:])
	answers := w.Hold(sim.To(c.Node), inShard(1), sim.Is[*wire.Delivery])
	call := c.Acquire(sim.Exclusive(names[1]), sim.Exclusive(onEachShard(w, "later")[0])) // so that Release runs in the pin's turn
	if w.Run(50 * time.Millisecond); len(answers.Held) == 0 {
		t.Fatal("the try has no answer")
	}
	call.Release()
	c.Do(1, func() {
		for _, p := range answers.Held {
			c.Session(1).Receive(core.Coordinator(p.From.Index), p.Message)
		}
	})
	if answers.Remove(); !call.AwaitEnd(time.Second) {
		t.Errorf("it ends with %v", call.Err)
	}
}

func TestATransferThatMeetsAFrozenShardKeepsNoOtherFromFreezing(t *testing.T) {
	for frozen := range uint16(3) {
		w := start(t, sim.Config{Shards: 3})
		c, operator := regular(t, w, time.Minute), w.AddClient(cluster.Operator, 0)
		freeze := func(shard uint16, want error) {
			t.Helper()
			order := operator.Submit(shard, wire.Op{Verb: wire.Freeze, Freeze: new(w.File.Freeze(w.Owner, cluster.Frozen, 1))})
			if order.AwaitEnd(time.Second); !order.Ended || !errors.Is(order.Err, want) {
				t.Fatalf("after shard %d, the freeze of %d ends with %v", frozen, shard, order.Err)
			}
		}
		freeze(frozen, map[bool]error{true: session.ErrBusy}[frozen > 0]) // none is complete before those below it
		call := c.Acquire(exclusive(onEachShard(w, ""))...)
		if w.Run(100 * time.Millisecond); !errors.Is(call.Err, session.ErrFrozen) {
			t.Fatalf("with shard %d frozen, it ends with %v", frozen, call.Err)
		}
		for shard := range uint16(3) {
			freeze(shard, nil)
			w.Run(100 * time.Millisecond) // for the next to hear of it
		}
	}
}
