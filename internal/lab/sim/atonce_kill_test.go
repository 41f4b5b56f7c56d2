package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

// The worker has yet to notice that the home is down, so it has tried the other shard.
func TestAKilledWorkersTryIsFreedThoughItsHomeIsDown(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, other, names := regular(t, w, time.Second), regular(t, w, 0), onEachShard(w, "")
	outage := w.Drop(inShard(0))
	c.Acquire(exclusive(names)...)
	w.Run(10 * time.Millisecond)
	c.Kill()
	w.Run(20 * c.Lease)
	try := other.Try(sim.Exclusive(names[1]))
	try.AwaitGrant(time.Second)
	knownbug.Shows(t, "killed-worker-strands-its-try", errors.Is(try.Err, session.ErrBusy), "a healthy shard's record is still locked after 20 leases")
	outage.Remove()
	w.Run(10 * time.Second)
	wantFree(t, other, names[1])
}
