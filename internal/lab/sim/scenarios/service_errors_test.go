package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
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
	if counted < 3 {
		t.Fatalf("only %d of the 5 seconds before the reboots are counted", counted)
	}
	knownbug.Shows(t, "claim-misses-outages", counted <= 5, "an outage of 30 s counts as 5 at most")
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
			if counted := judged(t, w, service.Collection{}).Unserved().Count(ever); behind > 0 {
				knownbug.Shows(t, "claim-invents-a-second", counted > 0 && w.Stalled(0) == 0, "seconds are unserved, though the shard never stalled")
			} else if counted > 0 {
				t.Errorf("%d seconds are unserved with right clocks", counted)
			}
		})
	}
}
