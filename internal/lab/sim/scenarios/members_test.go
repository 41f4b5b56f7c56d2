package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has what an operator does with orders. handover_test.go has the faults in the middle of a change.

func handIn(t *testing.T, n *sim.Node, order *cluster.Fixture) {
	n.HandIn(order.File, func(err error) { t.Errorf("%s refuses version %d: %v", n, order.File.Version, err) })
}

// takesEffect demands that every shard comes to work under the order, with all of its witnesses that are up.
func takesEffect(t *testing.T, w *sim.World, order *cluster.Fixture) {
	t.Helper()
	if !w.Until(soon, func() bool { return w.Fixture == order }) || !w.Settle(soon) {
		t.Fatalf("version %d has not taken effect", order.File.Version)
	}
}

// begin starts an order's newcomers and hands it in.
func begin(t *testing.T, w *sim.World, order *cluster.Fixture) *cluster.Fixture {
	w.Prepare(order)
	handIn(t, w.Witnesses[0], order)
	return order
}

// written returns a World in which a client has committed "before" to the record "kept".
func written(t *testing.T, cfg sim.Config) (*sim.World, *sim.Client) {
	w := newWorld(t, cfg)
	c := w.AddClient(cluster.Worker, time.Second)
	commit(t, hold(t, c, "kept"), "before")
	return w, c
}

// withVersion signs an order again under another version.
func withVersion(order *cluster.Fixture, version uint32) *cluster.Fixture {
	order.File.Version = version
	order.File.Sign(order.Owner)
	return order
}

func TestAChangeCostsNoLockAndLittleTime(t *testing.T) {
	lengthy.Test(t)
	for _, to := range [][]int{{0, 1, 3}, {3, 4, 5}, {0, 1, 2, 3, 4}, {2, 1, 0}} {
		t.Run(fmt.Sprint(to), func(t *testing.T) {
			w, c := written(t, sim.Config{Shards: 2})
			held := hold(t, c, "held")
			for _, numbers := range [][]int{to, {to[0], to[1], 6}} {
				order := begin(t, w, w.ChangeWitnesses(numbers...))
				for end := w.Now() + time.Second; w.Now() < end; {
					began := w.Now()
					if commit(t, hold(t, c, "busy"), "x"); w.Now()-began > 100*time.Millisecond {
						t.Errorf("a write took %v", w.Now()-began)
					}
				}
				if w.Fixture != order {
					t.Fatal("the change took over a second")
				}
				takesEffect(t, w, order)
			}
			commit(t, held, "still held")
			expectValue(t, c, "kept", "before")
		})
	}
}

func TestADeadSiteIsReplaced(t *testing.T) {
	w, c := written(t, sim.Config{})
	w.Witnesses[2].Crash()
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	w.Witnesses[0].Crash()
	expectValue(t, c, "kept", "before")
}

func TestOrdersThatAreRefused(t *testing.T) {
	w, _ := written(t, sim.Config{})
	old, void := w.ChangeWitnesses(0, 1, 3), withVersion(w.ChangeWitnesses(0, 1, 4), 9)
	takesEffect(t, w, begin(t, w, old))
	takesEffect(t, w, begin(t, w, w.ChangeOwner()))
	w.Witnesses[2].Crash()
	w.Run(time.Second)
	stolen := withVersion(old.ChangeWitnesses(0, 1, 5), 9)
	moved := w.Change(func(f *cluster.File) { f.Shards[0].Witnesses[1].Address = "elsewhere.invalid:1" })
	later := w.Change(func(f *cluster.File) { f.Rules = wire.Rules + 1 })
	for order, why := range map[*cluster.Fixture]string{
		old: "already in force", void: "is in force", stolen: "is in force", moved: "witness-1 moves, witness-3 does not answer",
		cluster.Generate(w.Seed+1, 3, 2, 1).ChangeOwner(): "another cluster", later: "use a later release",
	} {
		var refusal error
		w.Witnesses[0].HandIn(order.File, func(err error) { refusal = err })
		if w.Run(time.Millisecond); refusal == nil || !strings.Contains(refusal.Error(), why) {
			t.Errorf("got %v, want a refusal with %q", refusal, why)
		}
	}
}

func TestAWithdrawnOrderStaysWithdrawn(t *testing.T) {
	w, c := written(t, sim.Config{})
	order := w.ChangeWitnesses(0, 1, 3)
	newcomer := w.Isolate(w.Prepare(order)...)
	var passed []*sim.Packet
	tap := w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Order](p) {
			passed = append(passed, p)
		}
	})
	handIn(t, w.Witnesses[0], order)
	if w.Run(time.Second); w.File.Version != 1 {
		t.Fatal("the set has stopped without its newcomer")
	}
	tap.Remove()

	withdrawal := withVersion(w.ChangeWitnesses(0, 1, 2), 3)
	w.Prepare(withdrawal)
	unready := w.Drop(sim.Is[*wire.Readiness])
	handIn(t, w.Witnesses[1], withdrawal)
	w.Run(10 * time.Millisecond)
	for _, p := range passed {
		w.Deliver(p)
	}
	w.Run(10 * time.Millisecond)
	for _, n := range w.Witnesses {
		if n.Restart(); n.Members(0).OrderVersion() != 3 {
			t.Errorf("%s has the order of version %d", n, n.Members(0).OrderVersion())
		}
	}
	newcomer.Remove()
	unready.Remove()
	takesEffect(t, w, withdrawal)
	expectValue(t, c, "kept", "before")
}

func TestANewcomerMovesWhileItCatchesUp(t *testing.T) {
	w, c := written(t, sim.Config{})
	slow := w.Drop(sim.Is[*wire.Fetched], func(p *sim.Packet) bool { return p.To == w.Server(cluster.Witness, 3) })
	begin(t, w, w.ChangeWitnesses(0, 1, 3))
	w.Run(time.Second)
	moved := w.ChangeWitnesses(0, 1, 3)
	moved.File.Shards[0].Witnesses[2].Address = "elsewhere.invalid:1"
	begin(t, w, withVersion(moved, 3))
	slow.Remove()
	takesEffect(t, w, moved)
	expectValue(t, c, "kept", "before")
}

func TestAProviderCannotBlockItsReplacement(t *testing.T) {
	for name, block := range map[string]func(*sim.World){
		"it has vanished": func(w *sim.World) { w.Isolate(w.Coordinators...) },
		"it makes no stop": func(w *sim.World) {
			w.Drop(sim.Is[*wire.ViewChange], sim.To(w.Coordinators...), func(p *sim.Packet) bool { return p.Message.(*wire.ViewChange).Order != nil })
		},
		"it has vanished in a power cut": func(w *sim.World) {
			w.Isolate(w.Coordinators...)
			for _, n := range w.Witnesses {
				n.Reboot()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, c := written(t, sim.Config{Shards: 2})
			block(w)
			w.Run(time.Second)
			takesEffect(t, w, begin(t, w, w.Change(func(f *cluster.File) { f.Coordinators = []cluster.Node{w.Node(cluster.Coordinator, 2)} })))
			expectValue(t, c, "kept", "before")
		})
	}
}

func TestATransferIsFinishedWhileOneShardWaitsForItsNewcomer(t *testing.T) {
	lengthy.Test(t)
	for name, change := range map[string]struct{ to, deaf []int }{
		"one witness is new":            {to: []int{0, 1, 3}, deaf: []int{3}},
		"all are new":                   {to: []int{3, 4, 5}},
		"all are new, and two are deaf": {to: []int{3, 4, 5}, deaf: []int{4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			w, c := written(t, sim.Config{Shards: 2})
			finish := dieInHalfDoneChange(t, w, c, change.to, change.deaf)
			expectValue(t, c.Another(), w.File.Probes()[1], "paid")
			finish()
		})
	}
}

// dieInHalfDoneChange has a worker die in a transfer while the second shard lags. There, the deaf witnesses receive nothing.
func dieInHalfDoneChange(t *testing.T, w *sim.World, c *sim.Client, to, deaf []int) (finishChange func()) {
	t.Helper()
	order := begin(t, w, w.ChangeWitnesses(to...))
	mend := halfDone(t, w, order, func(p *sim.Packet) bool {
		return sim.Is[*wire.Readiness](p) || slices.ContainsFunc(deaf, func(n int) bool { return p.To == w.Server(cluster.Witness, n) })
	})
	if w.Run(time.Second); w.FileOf(0) != order.File || w.FileOf(1) == order.File {
		t.Fatal("the shards should have different files")
	}
	names := w.File.Probes()
	call := c.Acquire(sim.Exclusive(names[0]), sim.Exclusive(names[1]))
	call.AwaitGrant(soon)
	// The worker dies once the first shard has the commit, so only the new witnesses' word can finish it.
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.Shard == 1 })
	call.Commit("paid", "paid")
	w.Run(100 * time.Millisecond)
	c.Kill()
	return func() {
		mend()
		takesEffect(t, w, order)
	}
}

func TestAShardSkipsFilesThatTogetherMoveAMajority(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2})
	var mend func()
	order := w.Fixture
	for i, n := range w.Witnesses[:2] {
		n.Addresses = append(n.Addresses, n.Name+".invalid:1")
		order = begin(t, w, order.Change(func(f *cluster.File) {
			f.Shards[0].Witnesses[i].Address, f.Shards[1].Witnesses[i].Address = n.Addresses[1], n.Addresses[1]
		}))
		if i == 0 {
			mend = halfDone(t, w, order, func(p *sim.Packet) bool { return sim.Is[*wire.Readiness](p) && slices.Contains(w.Coordinators, p.From) })
		}
	}
	if !w.Until(soon, func() bool { return w.FileOf(0) == order.File }) || w.FileOf(1).Set() != 0 {
		t.Fatal("the second shard should be two files behind")
	}
	w.Run(time.Second)
	mend()
	takesEffect(t, w, order)
}

func TestTwoOrdersOfOneVersionAtOnce(t *testing.T) {
	w, c := written(t, sim.Config{Witnesses: 5})
	orders := []*cluster.Fixture{w.ChangeWitnesses(0, 1, 2, 3, 5), w.ChangeWitnesses(6, 1, 2, 3, 4)}
	for i, order := range orders {
		w.Prepare(order)
		handIn(t, w.Witnesses[i], order)
	}
	if w.Run(5 * time.Second); !slices.Contains(orders, w.Fixture) {
		t.Fatal("neither has taken effect")
	}
	takesEffect(t, w, w.Fixture)
	expectValue(t, c, "kept", "before")
}

func TestACoordinatorIsDownWhileAllItsWitnessesAreReplaced(t *testing.T) {
	for _, teller := range []string{"the other coordinator", "its own first shard"} {
		t.Run(teller, func(t *testing.T) {
			w, c := written(t, sim.Config{Shards: 2})
			removed, other, away := w.Witnesses, w.Coordinators[0], w.Coordinators[1]
			alone := teller == "its own first shard"
			missed := w.Drop(func(p *sim.Packet) bool { return (p.To == away || p.From == away) && (p.Shard == 1 || !alone) })
			takesEffect(t, w, begin(t, w, w.ChangeWitnesses(3, 4, 5)))
			name := w.File.Probes()[1]
			commit(t, hold(t, c, name), "after")
			for _, n := range removed {
				n.Kill()
			}
			if missed.Remove(); alone {
				other.Kill()
			}
			away.Restart()
			w.Run(10 * time.Second)
			other.Kill()
			expectValue(t, c, name, "after")
		})
	}
}

func TestAnOrderKeepsOnlyASpareCoordinator(t *testing.T) {
	for shard := range uint16(2) {
		t.Run(fmt.Sprint("of shard ", shard), func(t *testing.T) {
			w, c := written(t, sim.Config{Shards: 2, Coordinators: 3})
			spare := w.File.Coordinators[w.File.Succession(shard)[2]]
			takesEffect(t, w, begin(t, w, w.Change(func(f *cluster.File) { f.Coordinators = []cluster.Node{spare} })))
			for _, name := range w.File.Probes() {
				commit(t, hold(t, c, name), "after")
			}
			expectValue(t, c, "kept", "before")
		})
	}
}

func TestASpareCoordinatorSavesTheNewFile(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2, Coordinators: 3})
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	w.Run(time.Second)
	for _, n := range w.Coordinators {
		if got := n.Member.File.Version; got != w.File.Version {
			t.Errorf("%s has version %d beside its key", n, got)
		}
	}
}
