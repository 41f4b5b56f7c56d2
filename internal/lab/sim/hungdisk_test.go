package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// largeWrites counts what eight writers get done in their third second, while one of three witnesses is so slow.
func largeWrites(t *testing.T, slow time.Duration) (done int) {
	t.Helper()
	w := start(t, sim.Config{Witnesses: 3, CheckpointAfter: 1 << 30})
	value, c := noise(0, 60_000), w.AddClient(cluster.Worker, 0)
	for _, n := range w.Servers() {
		n.Bandwidth = 200 << 20
	}
	w.Latency, w.Witnesses[2].Slow = 10*time.Millisecond, slow
	var write func(name string)
	write = func(name string) {
		call := c.Acquire(sim.Exclusive(name+"a"), sim.Exclusive(name+"b"), sim.Exclusive(name+"c"), sim.Exclusive(name+"d"))
		call.Changed = func() {
			switch {
			case call.Err != nil:
				t.Fatal(call.Err)
			case call.Ended:
				done++
				write(name)
			case call.Valid():
				call.Commit(value, value, value, value)
			}
		}
	}
	for i := range 8 {
		write(fmt.Sprint(i))
	}
	w.Run(2 * time.Second)
	done = 0
	w.Run(time.Second)
	return done
}

func TestAWitnessWithAHungDiskSlowsNoLargeWrites(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	healthy, hung := largeWrites(t, 0), largeWrites(t, time.Hour)
	if hung < healthy/2 {
		t.Errorf("%d writes a second fall to %d", healthy, hung)
	}
}
