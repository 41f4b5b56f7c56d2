package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

func TestWitnessesMeasureAClocksRateAndIgnoreItsSteps(t *testing.T) {
	w := newWorld(t, sim.Config{})
	odd := w.Witnesses[0]
	// widest is the largest difference that any witness has measured.
	widest := func() (most float64, measured bool) {
		for _, n := range w.Witnesses {
			status := n.Witness(0).Status()
			most, measured = max(most, status.Drift()), measured || len(status.ClockGains) > 0
		}
		return most, measured
	}
	for _, step := range []time.Duration{0, 3 * time.Second, time.Hour, -time.Hour} {
		odd.StepWall(step)
		w.Run(6 * time.Second)
	}
	if most, measured := widest(); !measured || most > witness.MaxDrift {
		t.Errorf("clocks that only step differ by %v (measured: %v)", most, measured)
	}
	odd.SetRate(1.03)
	w.Run(20 * time.Second)
	if most, _ := widest(); most < 0.02 || most > 0.04 {
		t.Errorf("a clock that gains 3%% differs by %v", most)
	}
	odd.SetRate(1)
	w.Run(6 * time.Second)
	if most, _ := widest(); most > witness.MaxDrift {
		t.Errorf("a clock that has been mended differs by %v", most)
	}
}
