package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/service"
)

func TestAnOutageCountsAfterMostWitnessesRebootInIt(t *testing.T) {
	w, _ := serving(t, sim.Config{})
	onEach(w.Coordinators, (*sim.Node).Kill)
	w.Run(5 * time.Second)
	onEach(w.Witnesses[1:], (*sim.Node).Reboot)
	w.Run(25 * time.Second)
	counted := judged(t, w, service.Collection{}).Unserved().Count(ever)
	// Each of the two stretches comes out up to 2 s short, and no witness speaks for 2 s after its start.
	if counted < 24 || counted > 28 {
		t.Errorf("an outage of 30 s counts as %d", counted)
	}
}

// Each witness in turn is cut off from the provider while the other two are served. One clock is behind by the time between.
func TestWrongClocksJoinNoTwoWitnessesOwnOutages(t *testing.T) {
	const apart = 20 * time.Second
	for _, behind := range []time.Duration{0, apart} {
		t.Run(behind.String(), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			w.Witnesses[0].StepWall(behind)
			w.Witnesses[2].StepWall(3 * behind)
			w.Run(5 * time.Second)
			for _, n := range w.Witnesses[:2] {
				cut := w.Drop(sim.From(w.Coordinators...), sim.To(n))
				w.Run(apart / 2)
				cut.Remove()
				w.Run(apart / 2)
			}
			if counted := judged(t, w, service.Collection{}).Unserved().Length(ever); counted > 0 {
				t.Errorf("%v is unserved, and the shard stalled for %v", counted, w.Stalled(0))
			}
		})
	}
}

// The random runs allow the witnesses to charge what has stalled, so an idle shard must not seem to.
func TestAStallEndsThoughItsOnlyCallerHasDied(t *testing.T) {
	w, c := serving(t, sim.Config{})
	onEach(w.Coordinators, (*sim.Node).Kill)
	w.Drop(sim.From(c.Node))
	c.Acquire(sim.Exclusive("kept"))
	w.Run(3 * time.Second)
	c.Kill()
	onEach(w.Coordinators, (*sim.Node).Start)
	if w.Run(10 * time.Second); w.Stalled(0) < 3*time.Second || w.Stalled(0) > 4*time.Second {
		t.Errorf("an outage of 3 s has stalled the shard for %v", w.Stalled(0))
	}
}
