package liar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This cheat sends just what the honest leader of TestSlowLinksThatLetReadsOvertakeCostAnHonestLeaderNoEpoch does.
func TestALeaderThatHoldsWritesAndFeignsDistanceIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.busy(1)
	leader := w.Leader(0)
	c, _ := liar.Find("hold-writes")
	w.delay(130*ms, sim.To(leader), sim.Is[*wire.Countersigned])
	w.orders[leader] = liar.Orders{Cheat: c, Delay: 120 * ms}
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
	w.need("a record", w.within(2*time.Second, func() bool { return w.recorded(leader, evidence.HeldWrite) }))
	replaced := w.Until(time.Second, func() bool { return w.Leader(0) != leader })
	knownbug.Shows(t, "late-writes-keep-the-lead", !replaced, "a leader that stamps writes late, and logs countersignatures as late, is recorded and leads on")
}
