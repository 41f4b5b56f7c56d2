package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// halve has a node's host stop it for 15 ms of every 30, until the returned function is called.
func halve(w *sim.World, n *sim.Node) (mend func()) {
	const half = 15 * time.Millisecond
	mended := false
	var stop func()
	stop = func() {
		if !mended {
			n.Pause()
			w.After(half, n.Resume)
			w.After(2*half, stop)
		}
	}
	stop()
	return func() { mended = true }
}

// distance delays all that is sent to a node.
func distance(w *sim.World, n *sim.Node, delay time.Duration) {
	w.Drop(sim.To(n), func(p *sim.Packet) bool {
		w.After(delay, func() { w.Deliver(p) })
		return true
	})
}

func standbyOf(w *sim.World) *sim.Node { return w.Coordinators[1-w.Leader(0).Index] }

func TestAStandbyTakesOverFromALeaderOnASlowHost(t *testing.T) {
	t.Parallel()
	for _, down := range []int{0, 2} {
		w := start(t, sim.Config{Witnesses: 5})
		each(w.Witnesses[:down], (*sim.Node).Kill)
		s, standby, before := newSteady(w), standbyOf(w), w.Certified(0).Epoch
		halve(w, w.Leader(0))
		if w.Run(2500 * time.Millisecond); w.Leader(0) != standby || w.Certified(0).Epoch != before+1 {
			t.Errorf("with %d witnesses down, %v leads after %d new epochs", down, w.Leader(0), w.Certified(0).Epoch-before)
		}
		s.check(t, 100*time.Millisecond)
		for _, n := range w.Witnesses[down:] {
			if held := n.Witness(0).Evidence(); len(held) > 0 {
				t.Errorf("%v holds evidence: %s", n, held[0].Summary)
			}
		}
	}
}

// A link that is ample for following can be too thin for leading.
func TestATrialThatMakesRoundsWorseIsUndone(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 5})
	s, old, standby, before := newSteady(w), w.Leader(0), standbyOf(w), w.Certified(0).Epoch
	w.Drop(sim.From(standby), func(p *sim.Packet) bool {
		leads := w.Leader(0) == standby
		if leads {
			w.After(100*time.Millisecond, func() { w.Deliver(p) })
		}
		return leads
	})
	mend := halve(w, old)
	if !w.Until(3*time.Second, func() bool { return w.Leader(0) == standby }) {
		t.Fatal("the standby was not tried")
	}
	mend()
	if w.Run(20 * time.Second); w.Leader(0) != old || w.Certified(0).Epoch != before+2 {
		t.Errorf("%v leads after %d new epochs", w.Leader(0), w.Certified(0).Epoch-before)
	}
	s.check(t, time.Second)
}

func TestNoStandbyIsTriedThatWouldDoNoBetter(t *testing.T) {
	lengthy.Test(t)
	const ms = time.Millisecond
	for name, trouble := range map[string]func(w *sim.World, leader, standby *sim.Node){
		"both hosts are slow": func(w *sim.World, leader, standby *sim.Node) {
			halve(w, leader)
			w.After(7*ms, func() { halve(w, standby) })
		},
		"the witnesses' hosts are slow": func(w *sim.World, _, _ *sim.Node) { each(w.Witnesses, func(n *sim.Node) { halve(w, n) }) },
		"the leader alone is far":       func(w *sim.World, leader, _ *sim.Node) { distance(w, leader, 100*ms) },
		"the standby is far": func(w *sim.World, leader, standby *sim.Node) {
			distance(w, standby, 60*ms)
			w.After(10*time.Second, func() { halve(w, leader) })
		},
		"the standby is behind": func(w *sim.World, leader, standby *sim.Node) {
			w.Drop(sim.To(standby), sim.Is[*wire.Fetched])
			w.After(3*time.Second, func() { halve(w, leader) })
		},
		"the host is slow for a moment": func(w *sim.World, leader, _ *sim.Node) {
			for i := range 3 {
				w.After(time.Duration(i)*5*time.Second, func() { w.After(300*ms, halve(w, leader)) })
			}
		},
		"the leader tells one witness that it is slow": func(w *sim.World, leader, _ *sim.Node) {
			w.Drop(sim.From(leader), sim.To(w.Witnesses[0]), sim.Is[*wire.Offer], func(p *sim.Packet) bool {
				lie := *p.Message.(*wire.Offer)
				lie.Late, p.Message = time.Hour, &lie
				return false
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{})
			newSteady(w)
			before := w.Certified(0).Epoch
			trouble(w, w.Leader(0), standbyOf(w))
			if w.Run(14 * time.Second); w.Certified(0).Epoch != before {
				t.Errorf("%d new epochs", w.Certified(0).Epoch-before)
			}
		})
	}
}

// Two coordinators in league can say this, and so can two honest ones if the slowness comes with the lead.
// With two shards, the first would otherwise go back to its own coordinator at once.
func TestCoordinatorsThatAreSlowOnlyAsLeadersDoNotTakeTurns(t *testing.T) {
	lengthy.Test(t)
	for _, shards := range []int{1, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Shards: shards})
			w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(onEachShard(w, "held")[0]))
			before := w.Certified(0).Epoch
			for range 300 {
				if leader := w.Leader(0); leader != nil {
					leader.Late, standbyOf(w).Late = 10*time.Millisecond, 0
				}
				w.Run(100 * time.Millisecond)
			}
			if epochs := w.Certified(0).Epoch - before; epochs != 1 {
				t.Errorf("%d new epochs, want 1", epochs)
			}
		})
	}
}

func TestAStandbyThatSeemsQuickAndNeverLeadsCostsOneStall(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := start(t, sim.Config{})
	s, leader, before := newSteady(w), w.Leader(0), w.Certified(0).Epoch
	w.Drop(sim.From(standbyOf(w)), sim.IsBatch)
	halve(w, leader)
	if w.Run(25 * time.Second); w.Leader(0) != leader || w.Certified(0).Epoch != before+2 {
		t.Errorf("%v leads after %d new epochs, want %v after 2", w.Leader(0), w.Certified(0).Epoch-before, leader)
	}
	s.check(t, time.Second)
}

func TestATrialBlamesNoStandbyOnAThinLink(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{})
	newSteady(w)
	standby := standbyOf(w)
	standby.Throttle(5_000)
	for n := range 30 {
		c := w.AddClient(cluster.Worker, 0)
		var next func()
		next = func() {
			call := c.Acquire(sim.Exclusive(fmt.Sprint(n)))
			call.Changed = func() {
				if call.Err == nil && !call.Ended && !call.Lost {
					call.Release()
					w.After(20*time.Millisecond, next)
				}
			}
		}
		next()
	}
	halve(w, w.Leader(0))
	blamed := w.Until(10*time.Second, func() bool { return len(w.Witnesses[0].Witness(0).Evidence()) > 0 })
	for _, v := range w.Witnesses[0].Witness(0).Evidence() {
		t.Log(v.Summary)
	}
	knownbug.Shows(t, "trial-strands-the-lead-on-a-worse-standby", blamed, "the honest standby gets a delay record in its trial")
}
