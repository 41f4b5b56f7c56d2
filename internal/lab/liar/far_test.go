package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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

// Everything takes 40 ms to reach the leader. A sound client goes by the witnesses' clocks, so the key signs its own frames.
func TestReadsThatAreDatedAheadEarnAnHonestLeaderNoRecord(t *testing.T) {
	t.Parallel()
	var all []wire.Claim
	for i := range 8 {
		all = append(all, sim.Shared(fmt.Sprint("busy", i)))
	}
	blames := func(ahead time.Duration) bool {
		w := newWorld(t, sim.Config{})
		w.busy(2)
		c, leader := w.AddClient(cluster.Worker, 0), w.Leader(0)
		w.delay(40*ms, sim.To(w.Coordinators...))
		w.Run(300 * ms)
		for short := range wire.ShortID(200) {
			f := &wire.Frame{Number: 1, Sent: c.Wall() + int64(ahead), Start: w.start(c, 1+short, w.Certified(0).Index, time.Second)}
			f.Ops = codec.Append(nil, &wire.Op{Verb: wire.Get, Number: 1, Claims: all})
			f.Sign(c.Member.Key)
			f.SignFirst(c.Member.Key, c.Member.Key)
			c.Send(0, leader, f)
			w.Run(10 * ms)
		}
		w.convictsNobody()
		return slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool { return w.charged(n, leader, evidence.HeldWrite) != nil })
	}
	if blames(0) {
		t.Error("it has a record though the dates are true")
	}
	knownbug.Shows(t, "fast-dates-blame-honest-leader", blames(39*ms), "an honest leader gets a delay record for a held write")
}
