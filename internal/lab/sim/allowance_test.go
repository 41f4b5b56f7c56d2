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

// crowdedHome has 40 transfers that hold their locks, and a home with room to remember four of their commits.
func crowdedHome(t *testing.T) (w *sim.World, c *sim.Client, calls []*sim.Call, value string) {
	w, value = start(t, sim.Config{Shards: 2}), strings.Repeat("x", wire.MaxValue)
	c = w.AddClient(cluster.Worker, 2*time.Second)
	for n := range 40 {
		names := onEachShard(w, fmt.Sprint(n, "/"))
		call := hold(t, c, names)
		call.Commit("", strings.Repeat("o", len(value))) // so that nothing need be reserved
		call.AwaitEnd(time.Second)
		calls = append(calls, hold(t, c, names))
	}
	for _, n := range w.Witnesses {
		n.Allowance = 2 << 20
	}
	w.Run(time.Second)
	return w, c, calls, value
}

func TestCommitsWaitForRoomAtTheirHome(t *testing.T) {
	lengthy.Test(t)
	_, _, calls, value := crowdedHome(t)
	for _, call := range calls {
		call.Commit("new", value)
	}
	for n, call := range calls {
		if !call.AwaitEnd(2*time.Second) || call.Err != nil {
			t.Fatalf("commit %d: ended %v, %v", n, call.Ended, call.Err)
		}
	}
}

func TestCommitsThatWaitForAFailedShardFreeTheirHome(t *testing.T) {
	lengthy.Test(t)
	w, c, calls, value := crowdedHome(t)
	w.Drop(func(p *sim.Packet) bool { return p.Shard == 1 })
	for _, call := range calls {
		call.Commit("new", value)
	}
	w.Run(4 * time.Second)
	written := 0
	for n, call := range calls {
		read := c.Try(sim.Shared(onEachShard(w, fmt.Sprint(n, "/"))[0]))
		if !read.AwaitGrant(time.Second) {
			t.Fatalf("home %d is not free: %v", n, read.Err)
		}
		if read.Value(0) == "new" {
			written++
		} else if !errors.Is(call.Err, session.ErrLost) {
			t.Errorf("commit %d has written nothing, and says %v", n, call.Err)
		}
	}
	if written == 0 || written > 4 {
		t.Errorf("%d commits are remembered", written)
	}
}

func TestCloseLeavesNoCommitRemembered(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c := w.AddClient(cluster.Worker, wire.MaxLease)
	call, drained := hold(t, c, onEachShard(w, "")), false
	call.Commit("a", "b")
	call.AwaitEnd(time.Second)
	c.Do(0, func() { c.Session(0).Close(func() { drained = true }) })
	w.Until(time.Second, func() bool { return drained })
	c.Kill()
	w.Run(time.Second)
	if _, commits := w.Witnesses[0].Witness(0).Ledger.Unfinished(); !drained || commits > 0 {
		t.Errorf("closed: %v, with %d commits remembered", drained, commits)
	}
}

func TestABarredWaiterIsDeniedAndTheNextIsGranted(t *testing.T) {
	for _, verb := range []wire.Verb{wire.EvictClient, wire.Revoke} {
		w := start(t, sim.Config{})
		holder, barred := hold(t, w.AddClient(cluster.Worker, 0), []string{"a"}), w.AddClient(cluster.Worker, time.Minute)
		waiting := []*sim.Call{barred.Acquire(sim.Exclusive("a")), barred.Get("a"), barred.Apply(sim.Add("a", 1, 0))}
		w.Run(100 * time.Millisecond)
		next := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
		order := wire.RevokeOp(0, w.File, w.File.Revoke(w.Owner, barred.Member.Credential.Key))
		order.Verb, order.Client = verb, new(barred.Session(0).Identity())
		w.AddClient(cluster.Operator, 0).Submit(0, order).AwaitEnd(time.Second)
		holder.Release()
		if !next.AwaitGrant(time.Second) {
			t.Errorf("verb %d: the next waiter is not granted", verb)
		}
		if i := slices.IndexFunc(waiting, func(c *sim.Call) bool { return c.Granted || !errors.Is(c.Err, session.ErrDenied) }); i >= 0 {
			t.Errorf("verb %d, call %d: granted %v, %v", verb, i, waiting[i].Granted, waiting[i].Err)
		}
	}
}

func TestARefusedRequestIsSoonSentAgainThoughItsSessionBeganInAPause(t *testing.T) {
	w := start(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 10, Tickets: 1, Bytes: 1 << 20, Unread: 1 << 20, Silence: time.Hour}
	}
	c := w.AddClient(cluster.Worker, wire.MaxLease)
	late := w.Hold(sim.To(c.Node), sim.Is[*wire.Delivery])
	first := c.Acquire(sim.Exclusive("a"))
	w.Run(20 * time.Millisecond)
	c.Pause()
	w.Run(20 * time.Second)
	c.Resume()
	if late.Release(); !first.AwaitGrant(time.Second) {
		t.Fatal(first.Err)
	}
	second := c.Acquire(sim.Exclusive("b"))
	if second.AwaitGrant(time.Second) {
		t.Fatal("it is not refused")
	}
	if first.Release(); !second.AwaitGrant(2 * time.Second) {
		t.Errorf("no grant once there is room: %v", second.Err)
	}
}
