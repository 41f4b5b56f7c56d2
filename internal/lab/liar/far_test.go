package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

// One client's writes reach the leader late both directly and as offers, so the others' requests overtake them.
// Chance decides when that counts as a habit, so the test tries a few seeds.
func TestAFarLeaderGetsNoRecordForASlowClientsWrites(t *testing.T) {
	t.Parallel()
	blamed := false
	for seed := uint64(0); seed < 3 && !blamed; seed++ {
		w := newWorld(t, sim.Config{Seed: seed})
		slow, leader, epoch := w.busy(3)[0], w.Leader(0), w.Certified(0).Epoch
		w.delay(200*ms, sim.From(slow.Node), sim.To(w.Coordinators...))
		w.Run(300 * ms)
		w.delay(120*ms, sim.From(w.Witnesses...), sim.To(w.Coordinators...))
		blamed = w.within(20*time.Second, func() bool {
			return slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool { return w.charged(n, leader, evidence.HeldWrite) != nil })
		})
		if w.convictsNobody(); w.Certified(0).Epoch != epoch {
			t.Errorf("with seed %d the epoch changed", seed)
		}
	}
	knownbug.Shows(t, "far-leader-gets-delay-record", blamed, "an honest leader gets a delay record for a held write")
}
