package scenarios

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The operator reaches only the first shard, a worker dies in the middle of its commit, and the power fails everywhere.
func TestASealCompletesByItselfThroughFaults(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	worker, operator, names := w.AddClient(cluster.Worker, time.Second), w.AddClient(cluster.Operator, 0), w.File.Probes()
	transfer := worker.Acquire(sim.Exclusive(min(names[0], names[1])), sim.Exclusive(max(names[0], names[1])))
	if !transfer.AwaitGrant(soon) {
		t.Fatal("no grant")
	}
	seal := func(shard uint16) error {
		call := operator.Submit(shard, wire.Op{Verb: wire.Freeze, Freeze: new(w.File.Freeze(w.Owner, cluster.Sealed, 1))})
		if call.AwaitEnd(soon); !call.Ended {
			t.Fatal("no answer")
		}
		return call.Err
	}
	lost := w.Drop(func(p *sim.Packet) bool { return p.Abroad || p.From == worker.Node && p.Shard == 1 })
	if err := seal(0); !errors.Is(err, session.ErrBusy) {
		t.Fatalf("with a lock held, the seal gives %v", err)
	}
	transfer.Commit("1", "1")
	w.Run(100 * time.Millisecond)
	worker.Kill()
	for _, n := range w.Servers() {
		n.Reboot()
	}
	lost.Remove()
	w.Run(10 * time.Second)
	for shard := range uint16(2) {
		if err := seal(shard); err != nil {
			t.Errorf("shard %d: %v", shard, err)
		}
		l := w.Idle(w.Witnesses[0].Witness(shard).Replica)
		if r, _ := l.Record([]byte(names[shard])); l.State() != cluster.Sealed || string(r.Value) != "1" {
			t.Errorf("shard %d is %v, and has %q", shard, l.State(), r.Value)
		}
	}
}

func TestCallsThatWaitInALowerShardGoOnInAFreeze(t *testing.T) {
	for _, state := range []cluster.State{cluster.Frozen, cluster.Sealed} {
		t.Run(state.String(), func(t *testing.T) { waitersGoOn(t, state) })
	}
}

func waitersGoOn(t *testing.T, state cluster.State) {
	w := newWorld(t, sim.Config{Shards: 3})
	worker, operator, names := w.AddClient(cluster.Worker, time.Minute), w.AddClient(cluster.Operator, 0), w.File.Probes()
	ask := func(verb wire.Verb, claim func(string) wire.Claim) *sim.Call {
		op := session.Op{Verb: verb}
		for _, name := range slices.Sorted(maps.Values(names)) {
			op.Claims = append(op.Claims, claim(name))
		}
		call := worker.Ask(session.Request{Op: op})
		w.Run(time.Second)
		return call
	}
	freeze := func(want error) {
		t.Helper()
		for shard := range uint16(3) {
			call := operator.Submit(shard, wire.Op{Verb: wire.Freeze, Freeze: new(w.File.Freeze(w.Owner, state, 1))})
			if w.Run(time.Second); !call.Ended || !errors.Is(call.Err, want) {
				t.Fatalf("shard %d answers %v, want %v", shard, call.Err, want)
			}
		}
	}
	holder := w.AddClient(cluster.Worker, time.Minute).Acquire(sim.Exclusive(names[0]))
	holder.AwaitGrant(soon)
	transfer, shared, get := ask(wire.Acquire, sim.Exclusive), ask(wire.Acquire, sim.Shared), ask(wire.Get, sim.Shared)
	freeze(session.ErrBusy)
	if late := ask(wire.Acquire, sim.Exclusive); !errors.Is(late.Err, session.ErrFrozen) {
		t.Fatalf("a new transfer gives %v", late.Err)
	}
	if holder.Release(); !transfer.AwaitGrant(soon) {
		t.Fatalf("the transfer that waited gives %v", transfer.Err)
	}
	if transfer.Commit("1", "1", "1"); !transfer.AwaitEnd(soon) {
		t.Fatalf("its commit gives %v", transfer.Err)
	}
	for _, read := range []*sim.Call{shared, get} {
		if read.AwaitGrant(soon); !read.Granted || read.Value(0)+read.Value(1)+read.Value(2) != "111" {
			t.Fatalf("a read that waited gives %v, or misses a write", read.Err)
		}
		read.Release()
	}
	w.Run(time.Second)
	freeze(nil)
}

func TestATransferThatWaitsForAPinPostsInAFreeze(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	worker, operator, names := w.AddClient(cluster.Worker, time.Minute), w.AddClient(cluster.Operator, 0), w.File.Probes()
	post := func() *sim.Call {
		call := worker.Post(sim.Add(min(names[0], names[1]), 1, 0), sim.Add(max(names[0], names[1]), 1, 0))
		w.Run(time.Second)
		return call
	}
	freeze := func(want error) {
		t.Helper()
		for _, shard := range []uint16{0, 1} {
			call := operator.Submit(shard, wire.Op{Verb: wire.Freeze, Freeze: new(w.File.Freeze(w.Owner, cluster.Frozen, 1))})
			if w.Run(time.Second); !call.Ended || !errors.Is(call.Err, want) {
				t.Fatalf("shard %d answers %v, want %v", shard, call.Err, want)
			}
		}
	}
	holder := w.AddClient(cluster.Worker, time.Minute).Acquire(sim.Exclusive(names[0]))
	holder.AwaitGrant(soon)
	waiter := post()
	freeze(session.ErrBusy)
	if late := post(); !errors.Is(late.Err, session.ErrFrozen) {
		t.Fatalf("a new transfer gives %v", late.Err)
	}
	if holder.Release(); !waiter.AwaitEnd(soon) {
		t.Fatalf("the transfer that waited gives %v", waiter.Err)
	}
	w.Run(time.Second)
	freeze(nil)
}
