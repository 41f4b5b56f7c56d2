package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestACallWithANearDeadlineKeepsItsTurnAfterSlowRounds(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 0)
	hold(t, c, "first")
	for range 8 {
		w.After(500*time.Millisecond, w.Hold(sim.To(c.Node)).Release)
		c.Get("slow").AwaitEnd(soon)
	}
	earlier, later := c.AcquireWithin(300*time.Millisecond, sim.Exclusive("a")), c.Acquire(sim.Exclusive("a"))
	for n := range 1000 { // more than the window takes
		c.Acquire(sim.Exclusive(fmt.Sprint(n)))
	}
	w.Until(250*time.Millisecond, func() bool { return earlier.Granted || later.Granted })
	knownbug.Shows(t, "later-calls-pass-waiters", later.Granted && !earlier.Granted && !earlier.Ended, "a later call has the lock, while an earlier one still has time")
}
