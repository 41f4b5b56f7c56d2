package liar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestTrialThin(t *testing.T) {
	for _, c := range []struct{ clients, writes, bw int }{{1, 3000, 300_000}, {1, 20000, 300_000}, {4, 5000, 300_000}, {4, 5000, 1_250_000},{4, 10000, 12_500_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 5})
			var calls []*sim.Call
			var cs []*sim.Client
			for range c.clients {
				k := w.client(0)
				w.timePuts(k, 1)
				cs = append(cs, k)
			}
			holder := w.hold(cs[0], sim.Exclusive("held"))
			epoch := w.Certified(0).Epoch
			for _, n := range w.Coordinators {
				n.Line = &sim.Line{Bandwidth: c.bw}
			}
			began := w.Now()
			for i := range c.writes {
				for n, k := range cs {
					calls = append(calls, putOf(k, fmt.Sprint(n, "/", i), 100))
				}
			}
			ok := 0
			w.Until(90*time.Second, func() bool { return calls[len(calls)-1].Ended })
			for _, k := range calls {
				if k.Ended && k.Err == nil {
					ok++
				}
			}
			var failovers wire.Epoch
			for _, n := range w.Witnesses {
				failovers = max(failovers, n.Witness(0).Status().Epoch-epoch)
			}
			fmt.Println("RESULT", c, w.Now()-began, "saved", ok, "failovers", failovers, "holds", holder.Valid(), "evidence", len(w.Witnesses[0].Witness(0).Evidence()))
		})
	}
}
