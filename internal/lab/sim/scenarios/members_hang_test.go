package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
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

var changeSteps = map[string]func(*wire.ViewChange) bool{
	"as the old set stops":  func(v *wire.ViewChange) bool { return v.Order != nil },
	"as the new set begins": func(v *wire.ViewChange) bool { return v.Epoch.Set() != 0 },
}

func TestALeaderHangsInTheMiddleOfAChange(t *testing.T) {
	for name, step := range changeSteps {
		for _, after := range []time.Duration{0, 3 * time.Millisecond, 10 * time.Millisecond, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " and ", after), func(t *testing.T) {
				w, c := written(t, sim.Config{})
				hangInChange(t, w, c, w.Witnesses[0], step, after)
			})
		}
	}
}

// The quick test for a hung leader needs an epoch that has worked for a second, and a deaf witness leaves no pre-vote to spare.
func TestANewLeaderHangsInAChangeWhileAWitnessIsDeaf(t *testing.T) {
	lengthy.Test(t)
	for name, step := range changeSteps {
		for deaf := range 3 {
			for _, after := range []time.Duration{0, 2 * time.Millisecond, 25 * time.Millisecond} {
				t.Run(fmt.Sprint(name, " and ", after, ", witness ", deaf), func(t *testing.T) {
					w, c := written(t, sim.Config{})
					w.Leader(0).Restart()
					commit(t, hold(t, c, "busy"), "x")
					w.Run(100 * time.Millisecond)
					w.Drop(sim.To(w.Witnesses[deaf]))
					hangInChange(t, w, c, w.Witnesses[(deaf+1)%3], step, after)
				})
			}
		}
	}
}

func hangInChange(t *testing.T, w *sim.World, c *sim.Client, via *sim.Node, step func(*wire.ViewChange) bool, after time.Duration) {
	t.Helper()
	leader, reached := w.Leader(0), false
	w.Tap(func(p *sim.Packet) {
		v, ok := p.Message.(*wire.ViewChange)
		reached = reached || ok && step(v)
	})
	order := w.ChangeOwner()
	w.Prepare(order)
	via.HandIn(order.File, func(err error) { t.Error(err) })
	if !w.Until(soon, func() bool { return reached }) {
		t.Fatal("the change does not get that far")
	}
	w.Run(after)
	leader.Pause()
	began := w.Now()
	if commit(t, hold(t, c, "busy"), "x"); w.Now()-began > 500*time.Millisecond {
		t.Errorf("a write took %v", w.Now()-began)
	}
}
