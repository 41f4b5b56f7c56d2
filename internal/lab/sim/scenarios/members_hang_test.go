package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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

func TestALeaderHangsInTheMiddleOfAChange(t *testing.T) {
	for name, step := range map[string]func(*wire.ViewChange) bool{
		"as the old set stops":  func(v *wire.ViewChange) bool { return v.Order != nil },
		"as the new set begins": func(v *wire.ViewChange) bool { return v.Epoch.Set() != 0 },
	} {
		for _, after := range []time.Duration{0, 3 * time.Millisecond, 10 * time.Millisecond, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " and ", after), func(t *testing.T) {
				w, c := written(t, sim.Config{})
				leader, reached := w.Leader(0), false
				w.Tap(func(p *sim.Packet) {
					v, ok := p.Message.(*wire.ViewChange)
					reached = reached || ok && step(v)
				})
				order := w.ChangeOwner()
				w.Prepare(order)
				w.Witnesses[0].HandIn(order.File, func(err error) { t.Error(err) })
				if !w.Until(soon, func() bool { return reached }) {
					t.Fatal("the change does not get that far")
				}
				w.Run(after)
				leader.Pause()
				began := w.Now()
				if commit(t, hold(t, c, "busy"), "x"); w.Now()-began > 500*time.Millisecond {
					t.Errorf("a write took %v", w.Now()-began)
				}
			})
		}
	}
}
