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

// A returning witness fetches the log, so the frames that were certified meanwhile would only delay it.
func TestAWitnessThatHasStoppedReadingIsNotSentEveryWrite(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := start(t, sim.Config{CheckpointAfter: 1 << 30})
	s, c, stopped := &surge{World: w, value: noise(0, 8000)}, w.AddClient(cluster.Worker, 0), w.Witnesses[2]
	relayed := map[*sim.Node]int{}
	w.Drop(sim.Is[*wire.Relay], func(p *sim.Packet) bool {
		relayed[p.To] += p.Size()
		return false
	})
	// percent is how much of what a sound witness is sent the stopped one is.
	percent := func(writes int) int {
		for clear(relayed); writes > 0; writes-- {
			s.job(c, true, time.Second, func(bool) {})
			w.Run(5 * time.Millisecond)
		}
		w.Run(8 * time.Second) // for what is in the link
		return 100 * relayed[stopped] / relayed[w.Witnesses[0]]
	}
	percent(1)
	stopped.Bandwidth = 600_000 // so that the link has a backlog
	stopped.Pause()
	if got := percent(700); got > 50 {
		t.Errorf("%d%% of the frames wait for a witness that reads none", got)
	}
	stopped.Bandwidth = 0
	stopped.Resume()
	if got := percent(10); got < 100 {
		t.Errorf("after its return it is sent only %d%% of the frames", got)
	}
}
