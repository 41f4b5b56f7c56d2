package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// gapAfterBurst follows the drill's scenario witness-needed-after-burst, and returns how long a grant takes once the third witness hangs.
// Computing takes no simulated time, so the fetched log is slowed in place of its replay, to three times the usual load.
func gapAfterBurst(t *testing.T, neededAfter time.Duration) time.Duration {
	t.Helper()
	const size, usual, burst = 8000, 6, 20 // bytes of a write, and writes a second
	w := start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30, LogPerReply: 8 << 10})
	s, c := &surge{World: w, value: noise(0, size)}, w.AddClient(cluster.Worker, 0)
	write := func(perSecond int, d time.Duration) {
		for end := w.Now() + d; w.Now() < end; w.Run(time.Second / time.Duration(perSecond)) {
			s.job(c, true, time.Second, func(bool) {})
		}
	}
	each(w.Witnesses[:2], (*sim.Node).Kill)
	write(burst, 10*time.Second)
	busy := map[*sim.Node]time.Duration{}
	w.Drop(sim.To(w.Witnesses[:2]...), sim.Is[*wire.Fetched], func(p *sim.Packet) bool {
		busy[p.To] = max(busy[p.To], w.Now()) + time.Duration(p.Size())*time.Second/(3*usual*size)
		w.After(busy[p.To]-w.Now(), func() { w.Deliver(p) })
		return true
	})
	each(w.Witnesses[:2], (*sim.Node).Start)
	write(usual, neededAfter)
	w.Witnesses[2].Pause()
	began := w.Now()
	if !c.Acquire(sim.Exclusive("free")).AwaitGrant(time.Minute) {
		t.Fatal("grants never resume")
	}
	t.Logf("needed after %v, they stop grants for %v", neededAfter, w.Now()-began)
	return w.Now() - began
}

func TestWitnessesThatMissedABurstAreNeededWithoutAGap(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const target = 100 * time.Millisecond
	if gapAfterBurst(t, 30*time.Second) > target {
		t.Error("grants stop though the witnesses have had time to catch up")
	}
	knownbug.Shows(t, "missed-burst-stops-shard", gapAfterBurst(t, 10*time.Second) > target, "grants stop until the witnesses have caught up")
}
