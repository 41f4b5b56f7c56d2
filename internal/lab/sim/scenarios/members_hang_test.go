package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

// That should cost no more than any hung leader, whichever witness can speak but not hear.
func TestALeaderHangsAsAnOrderComes(t *testing.T) {
	for deaf := range 3 {
		t.Run(fmt.Sprint(deaf), func(t *testing.T) {
			w, c := written(t, sim.Config{})
			takesEffect(t, w, begin(t, w, w.ChangeOwner()))
			for end := w.Now() + 3*time.Second; w.Now() < end; w.Run(20 * time.Millisecond) { // an idle leader has no duty to speak often
				commit(t, hold(t, c, "busy"), "x")
			}
			w.Drop(sim.To(w.Witnesses[deaf]))
			order := w.ChangeOwner()
			w.Prepare(order)
			handIn(t, w.Witnesses[(deaf+1)%3], order)
			w.Run(25 * time.Millisecond)
			w.Leader(0).Pause()
			began := w.Now()
			if commit(t, hold(t, c, "busy"), "x"); w.Now()-began > 500*time.Millisecond {
				t.Errorf("a write took %v", w.Now()-began)
			}
		})
	}
}
