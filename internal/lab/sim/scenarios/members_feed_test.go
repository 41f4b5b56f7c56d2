package scenarios

import (
	"testing"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

func TestWitnessesThatHaveLeftServeTheChangesThatNewcomersLack(t *testing.T) {
	for name, removedRun := range map[string]bool{"they run": true, "they are stopped": false} {
		t.Run(name, func(t *testing.T) {
			w, c := written(t, sim.Config{CheckpointAfter: 1})
			for range 20 {
				commit(t, hold(t, c, "busy"), "x")
			}
			changeTo(t, w, w.ChangeWitnesses(3, 4, 5))
			if !removedRun {
				killRemoved(w)
			}
			if caughtUp := w.AddFeedReader().CatchUp(soon); caughtUp != removedRun {
				t.Errorf("the reader has caught up: %v", caughtUp)
			}
		})
	}
}
