package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

// A lie that arrives must be proved, however long it was on its way while its leader was being replaced.
func TestALieThatArrivesLateIsProved(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, name := range []string{"reads-jump-write", "few-signers", "expire-holder", "fork-at-failover", "hold-writes", "reorder-frames", "invent-request", "forge-notices", "false-log-time"} {
		for _, delay := range []time.Duration{0, 150 * ms, 600 * ms, 700 * ms, 1500 * ms} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				t.Parallel()
				c, _ := liar.Find(name)
				w := worldFor(t, c, sim.Config{})
				w.prepare(c.Needs)
				w.contend(30 * ms)
				w.Run(30 * ms)
				leader, epoch := w.Leader(0), w.Certified(0).Epoch
				var held []*sim.Packet
				stall := w.Drop(sim.From(leader), func(p *sim.Packet) bool {
					w.After(0, func() {
						if w.lied[leader] == 0 {
							w.Deliver(p)
						} else {
							held = append(held, p)
						}
					})
					return true
				})
				w.orders[leader] = liar.Orders{Cheat: c}
				w.need("the lie", w.Until(5*time.Second, func() bool { return w.lied[leader] != 0 }))
				w.Run(delay + 1)
				late := slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool {
					return n.Up() && (n.Witness(0).Status().Epoch != epoch || n.Witness(0).Status().Complaint != "")
				})
				stall.Remove()
				for _, p := range held {
					w.Deliver(p)
				}
				w.Run(2200 * ms)
				v := w.charged(w.Witnesses[0], leader, c.Charge)
				// These two show only in a replay, which no witness makes once it has given up on the leader. That is after about 600 ms.
				const bug, symptom = "late-lie-unproved", "a lie that arrives after its epoch leaves no evidence"
				switch void := late && (name == "expire-holder" || name == "hold-writes"); {
				case void && delay > 600*ms:
					knownbug.Shows(t, bug, v == nil, symptom)
				case v != nil && (v.Deposes || !c.Convicts()):
				case void:
					knownbug.Met(t, bug, symptom)
				default:
					t.Errorf("the witness holds %v", v)
				}
			})
		}
	}
}
