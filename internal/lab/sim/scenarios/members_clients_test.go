package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAHolderThatLivesOnRespitesKeepsItsLockThroughAChange(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.Settle(soon)
	holder := w.AddClient(cluster.Worker, 2*time.Second)
	call := hold(t, holder, "a")
	w.Drop(sim.From(holder.Node), func(p *sim.Packet) bool {
		_, frame := p.Message.(*wire.Frame)
		_, relay := p.Message.(*wire.Relay)
		return frame || relay
	})
	w.Run(2 * holder.Lease)
	changeTo(t, w, w.ChangeWitnesses(3, 4, 5))
	if w.Run(2 * holder.Lease); !call.Valid() {
		t.Error("the holder has lost its lock")
	}
}

func TestAClientThatSleptThroughChangesNeedsOnlyACoordinator(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	w.Settle(soon)
	sleeper, first := w.AddClient(cluster.Worker, 0), w.Witnesses
	commit(t, hold(t, sleeper, "a"), "1")
	sleeper.Kill()
	changeTo(t, w, w.ChangeWitnesses(3, 4, 5))
	changeTo(t, w, w.ChangeOwner())
	changeTo(t, w, w.ChangeWitnesses(6, 7, 8))
	killRemoved(w)
	if first[0].Up() {
		t.Fatal("a first witness is still up")
	}
	call := sleeper.Another().Acquire(sim.Shared("a"))
	if !call.AwaitGrant(3*time.Second) || call.Value(0) != "1" {
		t.Error("the client has not caught up")
	}
}

func TestAClientAdoptsNoOrderWithoutItsHandOver(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.Settle(soon)
	client := w.AddClient(cluster.Worker, 0)
	call := hold(t, client, "a")
	withdrawn, _ := w.ChangeWitnesses(7, 8, 9).File.Marshal()
	var genuine wire.HandOver
	kept := w.Drop(sim.To(client.Node), func(p *sim.Packet) bool {
		h, ok := p.Message.(*wire.HandOver)
		if ok = ok && string(h.File) != string(withdrawn); ok {
			genuine = *h
		}
		return ok
	})
	changeTo(t, w, w.ChangeWitnesses(0, 1, 3))
	forged := genuine
	forged.File = withdrawn
	w.Leader(0).Send(0, client.Node, &forged)
	if w.Run(100 * time.Millisecond); len(forged.ViewChanges) == 0 || client.Session(0).File().Set() != 0 {
		t.Fatal("the client trusts an order that never took effect")
	}
	kept.Remove()
	commit(t, call, "1")
}

func TestAShardThatAClientHasNotUsedIsFoundThroughAnother(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	w.Settle(soon)
	client, names := w.AddClient(cluster.Worker, 0), w.File.Probes()
	call := hold(t, client, names[0])
	others := w.ChangeWitnesses(3, 4, 5).File.Shards
	changeTo(t, w, w.Change(func(f *cluster.File) {
		f.Shards, f.Coordinators = others, []cluster.Node{w.Node(cluster.Coordinator, 5)}
	}))
	commit(t, call, "1")
	killRemoved(w)
	if !client.Acquire(sim.Shared(names[1])).AwaitGrant(time.Second) {
		t.Error("the client is stranded in the other shard")
	}
}

func TestACoordinatorReturnsAfterAllOtherNodesWereReplaced(t *testing.T) {
	w, _ := written(t, sim.Config{})
	away, others := w.Coordinators[1], w.ChangeWitnesses(3, 4, 5).File.Shards
	away.Kill()
	changeTo(t, w, w.Change(func(f *cluster.File) {
		f.Shards, f.Coordinators = others, []cluster.Node{w.Node(cluster.Coordinator, 5), w.Node(cluster.Coordinator, 1)}
	}))
	killRemoved(w)
	away.Start()
	returned := func() bool { return away.Members(0).File().Set() == w.File.Set() }
	if !w.Until(10*time.Second, returned) {
		t.Error("a coordinator that the file lists never learns of that file")
	}
}

func TestAClientReturnsAfterAllNodesWereReplaced(t *testing.T) {
	w, away := written(t, sim.Config{})
	others := w.ChangeWitnesses(3, 4, 5).File.Shards
	away.Kill()
	changeTo(t, w, w.Change(func(f *cluster.File) {
		f.Shards, f.Coordinators = others, []cluster.Node{w.Node(cluster.Coordinator, 5)}
	}))
	killRemoved(w)
	call := away.Another().Acquire(sim.Exclusive("kept"))
	knownbug.Shows(t, "node-stranded-by-changes", !call.AwaitGrant(10*time.Second), "a client never finds the cluster")

	w.Server(cluster.Witness, 0).Start()
	if !call.AwaitGrant(10 * time.Second) {
		t.Error("a witness that has left does not tell it either")
	}
}

// The client starts with the newest file, so it has seen no hand-over itself.
func TestAClientTellsANodeWhosePeersWereAllReplaced(t *testing.T) {
	for _, role := range []cluster.Role{cluster.Witness, cluster.Coordinator} {
		t.Run(role.String(), func(t *testing.T) {
			w, earlier := written(t, sim.Config{Shards: 2})
			away, witnesses, coordinator := w.Server(role, 1), []int{3, 4, 5}, 1
			if role == cluster.Witness {
				witnesses, coordinator = []int{3, 4, 1}, 6
			}
			earlier.Kill()
			away.Kill()
			changeTo(t, w, w.ChangeWitnesses(0, 1, 2))
			others := w.ChangeWitnesses(witnesses...).File.Shards
			changeTo(t, w, w.Change(func(f *cluster.File) {
				f.Shards, f.Coordinators = others, []cluster.Node{w.Node(cluster.Coordinator, 5), w.Node(cluster.Coordinator, coordinator)}
			}))
			killRemoved(w)
			away.Start()
			c := w.AddClient(cluster.Worker, 0)
			for shard := range uint16(w.Shards) {
				commit(t, hold(t, c, w.File.Probes()[shard]), "1")
				if !w.Until(10*time.Second, func() bool { return away.Members(shard).File().Set() == w.File.Set() }) {
					t.Fatalf("it never learns of the file in shard %d", shard)
				}
			}
			w.Run(time.Second)
			if role == cluster.Witness {
				w.Witnesses[0].Kill()
			} else {
				w.Coordinators[0].Kill()
			}
			expectValue(t, c, "kept", "before")
		})
	}
}

func killRemoved(w *sim.World) {
	for _, n := range w.Servers() {
		if w.File.ServerRole(n.Member.Credential.Key) == 0 {
			n.Kill()
		}
	}
}

func changeTo(t *testing.T, w *sim.World, order *cluster.Fixture) {
	t.Helper()
	takesEffect(t, w, begin(t, w, order))
}

// The client's links break one at a time while a call is overdue, so each new one begins with a Relay.
// A majority always counts as up, and the client neither greets anybody nor searches for a hand-over.
func TestRemovedWitnessesAnswerAClientThatHasOnlyRelayed(t *testing.T) {
	w := newWorld(t, sim.Config{})
	client := w.AddClient(cluster.Worker, time.Minute)
	commit(t, hold(t, client, "a"), "1")
	w.Drop(sim.From(w.Coordinators...), sim.To(client.Node))
	unanswered := w.Drop(sim.To(client.Node), sim.Is[*wire.Delivery])
	call := client.Acquire(sim.Shared("a"))
	w.Run(time.Second)
	toFirst := sim.To(w.Witnesses...)
	w.Tap(func(p *sim.Packet) {
		if p.From == client.Node && toFirst(p) && sim.Is[*wire.Hello](p) && client.Session(0).File().Set() == 0 {
			t.Errorf("the client greets %s, so the case is not staged", p.To)
		}
	})
	for _, n := range w.Witnesses {
		w.Break(client.Node, n)
		w.Run(1500 * time.Millisecond)
	}
	away := w.Isolate(client.Node)
	changeTo(t, w, w.ChangeWitnesses(3, 4, 5))
	away.Remove()
	if unanswered.Remove(); !call.AwaitGrant(3*time.Second) || call.Value(0) != "1" {
		t.Errorf("the client waits for witnesses that have left: %v", call.Err)
	}
}
