package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

func TestARollingRestartOfWitnessesOpensNoEpoch(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 3})
	s, epoch := newSteady(w), w.Certified(0).Epoch
	for _, n := range append(w.Witnesses[:3:3], w.Witnesses[0], w.Witnesses[0]) { // each is needed while the next is away
		n.Stop()
		w.Run(300 * time.Millisecond)
		n.Start()
		w.Run(500 * time.Millisecond)
	}
	if s.check(t, 50*time.Millisecond); w.Certified(0).Epoch != epoch {
		t.Errorf("it took %d epochs", w.Certified(0).Epoch-epoch)
	}
	w.Witnesses[0].Kill()
	w.Witnesses[0].Start()
	if w.Run(time.Second); w.Certified(0).Epoch == epoch {
		t.Error("a witness that was killed goes by the last echo of the process before")
	}
}
