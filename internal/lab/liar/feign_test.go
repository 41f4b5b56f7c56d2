package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// feign has a coordinator hold writes, and take countersignatures as late. As a leader it then
// sends just what the honest one of TestSlowLinksThatLetReadsOvertakeCostAnHonestLeaderNoEpoch does.
func (w *world) feign(n *sim.Node, delay time.Duration) {
	c, _ := liar.Find("hold-writes")
	w.delay(delay+10*ms, sim.To(n), sim.Is[*wire.Countersigned])
	w.orders[n] = liar.Orders{Cheat: c, Delay: delay}
}

// readBusy has a new client read one of the busy records every 10 ms, for 3 s.
func (w *world) readBusy() {
	for i := range 300 {
		w.After(time.Duration(i)*10*ms, func() {
			read := w.client(0).Acquire(sim.Shared(fmt.Sprint("busy", i%8)))
			read.Changed = func() {
				if read.Valid() {
					read.Release()
				}
			}
		})
	}
}

func TestALeaderThatHoldsWritesAndFeignsDistanceIsReplaced(t *testing.T) {
	t.Parallel()
	for delay, writers := range map[time.Duration]int{45 * ms: 3, 120 * ms: 1, 300 * ms: 3} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			w.busy(writers)
			leader := w.Leader(0)
			w.feign(leader, delay)
			w.readBusy()
			w.need("a record", w.within(2*time.Second, func() bool { return w.recorded(leader, evidence.HeldWrite) }))
			w.need("another leader", w.Until(time.Second, func() bool { return w.Leader(0) == w.otherThan(leader) }))
			w.need("service", w.serves())
			w.need("the record to outlast the epoch", w.recorded(leader, evidence.HeldWrite))
			w.clears(leader)
		})
	}
}

func TestTwoCoordinatorsThatFeignDistanceDoNotTakeTurns(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.busy(1)
	epoch := w.Certified(0).Epoch
	for _, n := range w.Coordinators {
		w.feign(n, 120*ms)
	}
	w.readBusy()
	w.Run(3 * time.Second)
	for _, n := range w.Coordinators {
		w.need("a record of each", w.recorded(n, evidence.HeldWrite))
	}
	if epochs := w.Certified(0).Epoch - epoch; epochs != 1 {
		t.Errorf("%d new epochs, want 1", epochs)
	}
}

// Between its stalls, the standby's link is as quick as any.
func TestLinksThatStallCostAnHonestLeaderNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writer, leader, epoch := w.busy(1)[0], w.Leader(0), w.Certified(0).Epoch
	for i := range 12 {
		w.After(time.Duration(i)*250*ms, func() {
			w.After(120*ms, w.Hold(sim.From(append(slices.Clone(w.Witnesses), writer.Node)...), sim.To(w.Coordinators...)).Release)
		})
	}
	w.readBusy()
	w.Run(3 * time.Second)
	w.need("a record of the overtaking", w.recorded(leader, evidence.HeldWrite))
	if w.convictsNobody(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
}
