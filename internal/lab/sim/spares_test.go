package sim_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// followers returns the coordinators that ask for a shard's log, or add to it, in the next moment.
func followers(w *sim.World, shard uint16) (list []int) {
	tap := w.Tap(func(p *sim.Packet) {
		if p.Shard == shard && sim.From(w.Coordinators...)(p) && (sim.Is[*wire.Fetch](p) || sim.IsBatch(p)) {
			list = append(list, p.From.Index)
		}
	})
	defer tap.Remove()
	w.Run(200 * time.Millisecond)
	slices.Sort(list)
	return slices.Compact(list)
}

func awaitFollowers(t *testing.T, w *sim.World, shard uint16, want ...int) {
	t.Helper()
	for end, got := w.Now()+15*time.Second, followers(w, shard); !slices.Equal(got, want); got = followers(w, shard) {
		if w.Now() > end || w.Err() != nil {
			t.Fatalf("coordinators %v follow shard %d, want %v", got, shard, want)
		}
	}
}

// startAtHome returns once coordinator n leads shard n.
func startAtHome(t *testing.T, shards, coordinators int) *sim.World {
	t.Helper()
	w := start(t, sim.Config{Shards: shards, Coordinators: coordinators})
	awaitHome(t, w)
	return w
}

func awaitHome(t *testing.T, w *sim.World) {
	t.Helper()
	for shard := range uint16(w.Shards) {
		if !w.Until(15*time.Second, func() bool { return w.Leader(shard) == w.Coordinators[shard] }) {
			t.Fatalf("%v leads shard %d", w.Leader(shard), shard)
		}
	}
}

func TestDeadCoordinatorStallsOnlyItsShardAndIsReplacedByOneSpare(t *testing.T) {
	t.Parallel()
	w := startAtHome(t, 4, 4)
	c, names, others := w.AddClient(cluster.Worker, 0), onEachShard(w, ""), onEachShard(w, "other")
	whole(t, c, names)
	awaitFollowers(t, w, 1, 1, 2)
	awaitFollowers(t, w, 3, 0, 3)

	w.Coordinators[1].Crash()
	stalled := c.Acquire(exclusive(names[:2])...)
	w.Run(20 * time.Millisecond)
	queued, free := c.Acquire(sim.Shared(names[0])), c.Acquire(exclusive([]string{others[0], others[2], others[3]})...)
	free.Changed = func() { free.Commit("x", "x", "x") }
	if !free.AwaitEnd(30*time.Millisecond) || stalled.Granted || queued.Granted {
		t.Fatalf("elsewhere: %v, ended %v; granted on its shard: %v, and behind that: %v", free.Err, free.Ended, stalled.Granted, queued.Granted)
	}
	if !stalled.AwaitGrant(time.Second) || w.Leader(1) != w.Coordinators[2] {
		t.Fatalf("the standby does not take over: %v leads", w.Leader(1))
	}
	if stalled.Commit("y", "y"); !queued.AwaitGrant(time.Second) || queued.Value(0) != "y" {
		t.Fatal("the queue does not move on")
	}
	awaitFollowers(t, w, 0, 0, 2)
	awaitFollowers(t, w, 1, 2, 3)
	awaitFollowers(t, w, 3, 0, 3)

	w.Coordinators[1].Start()
	awaitHome(t, w)
	awaitFollowers(t, w, 0, 0, 1)
	awaitFollowers(t, w, 1, 1, 2)
}

// outrunSpares gives shard 0 a log that a spare can get only through a checkpoint.
func outrunSpares(t *testing.T, w *sim.World) (c *sim.Client, name string) {
	c, name = w.AddClient(cluster.Worker, 0), onEachShard(w, "")[0]
	for i := range 1100 {
		put(t, c, name, fmt.Sprint(i))
	}
	for _, n := range w.File.Succession(0)[2:] {
		if s := w.Coordinators[n].Coordinator(0).Status(); !s.Spare || s.Behind <= 2000 {
			t.Fatalf("coordinator %d: %+v", n, s)
		}
	}
	return c, name
}

func TestSpareLeadsOnceBothFollowersFail(t *testing.T) {
	lengthy.Test(t)
	var cheating sync.Map
	cheat := liar.Cheats[slices.IndexFunc(liar.Cheats, func(c *liar.Cheat) bool { return c.Name == "alter-value" })]
	for name, fail := range map[string]func(*sim.World, *sim.Node){
		"dead": func(_ *sim.World, n *sim.Node) { n.Crash() },
		// They keep up and offer to lead, and nothing can be proved against them.
		"idle":      func(w *sim.World, n *sim.Node) { w.Drop(sim.From(n), sim.IsBatch) },
		"convicted": func(_ *sim.World, n *sim.Node) { cheating.Store(n, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startAtHome(t, 2, 5)
			order := w.File.Succession(0)
			// The liars start beforehand. A restart at the time of the fault could pass the lead to a spare before either had lied.
			for i := 1; name == "convicted" && i >= 0; i-- {
				n := w.Coordinators[order[i]]
				n.Load = (&liar.Plan{Orders: func() (o liar.Orders) {
					if _, ok := cheating.Load(n); ok {
						o.Cheat = cheat
					}
					return o
				}}).Load
				n.Restart()
				w.Run(12 * time.Second)
			}
			c, record := outrunSpares(t, w)
			fail(w, w.Coordinators[order[0]])
			fail(w, w.Coordinators[order[1]])
			for end := w.Now() + 10*time.Second; !slices.Contains(order[2:], w.Leader(0).Index); {
				if put(t, c, record, w.Now().String()); w.Now() > end {
					t.Fatalf("%v still leads", w.Leader(0))
				}
				call := c.Acquire(sim.Shared(record))
				call.AwaitGrant(10 * time.Second)
				call.Release()
			}
			put(t, c, record, "after")
			expect(t, w.AddClient(cluster.Worker, 0), record, "after")
			if name != "idle" { // those go on following
				awaitFollowers(t, w, 0, order[2:4]...)
			}
		})
	}
}

func TestRestartsCallNoSpare(t *testing.T) {
	t.Parallel()
	w := startAtHome(t, 3, 3)
	spare := w.Coordinators[2]
	fetches := w.Hold(sim.From(spare), sim.Is[*wire.Fetch], func(p *sim.Packet) bool { return p.Shard == 0 })
	for _, n := range append(slices.Clone(w.Witnesses), spare, w.Coordinators[1]) {
		n.Restart()
		w.Run(time.Second)
	}
	if w.Run(3 * time.Second); len(fetches.Held) > 0 {
		t.Fatal("the spare has started to follow")
	}
}

// The followers come back far behind, since they keep no log. Every spare would otherwise copy every shard, all at once.
// One is called, since the leader that has failed does not count for a while.
func TestAnOutageCallsOnlyOneSpare(t *testing.T) {
	lengthy.Test(t)
	for _, witnessesToo := range []bool{false, true} {
		t.Run(fmt.Sprint("witnesses too: ", witnessesToo), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Shards: 2, Coordinators: 5, CheckpointAfter: 1 << 30})
			awaitHome(t, w)
			c, record := outrunSpares(t, w)
			order, down := w.File.Succession(0), slices.Clone(w.Coordinators)
			if witnessesToo {
				down = append(down, w.Witnesses...)
			}
			for _, n := range down {
				n.Crash()
			}
			w.Run(time.Second)
			replies := w.Hold(sim.To(w.Coordinators...), func(p *sim.Packet) bool {
				return p.Shard == 0 && (sim.Is[*wire.Fetched](p) || sim.Is[*wire.Chunk](p))
			})
			for _, n := range down {
				n.Start()
			}
			w.Run(5 * time.Second)
			for i, n := range order {
				if s := w.Coordinators[n].Coordinator(0).Status(); s.Spare != (i > 2) || s.Behind <= 2000 {
					t.Errorf("number %d in the succession: %+v", i, s)
				}
			}
			replies.Release()
			put(t, c, record, "after")
			awaitFollowers(t, w, 0, order[0], order[1])
		})
	}
}
