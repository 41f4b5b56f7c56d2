package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A client with the default lease holds a lock, and commits a MiB several times at once. One copy of that takes longer than the lease.
func TestLargeWritesOnAThinUplinkCostTheirClientNoLock(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct{ commits, bandwidth int }{{4, 200_000}, {1, 62_000}, {2, 62_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Witnesses: 3, CheckpointAfter: 1 << 30})
			client := w.AddClient(cluster.Worker, 0)
			holder := client.Acquire(sim.Exclusive("held"))
			var calls []*sim.Call
			var values []string
			for i := range c.commits {
				var claims []wire.Claim
				for values = nil; len(values) < 1<<20/len(longValue)-1; values = append(values, longValue) {
					claims = append(claims, sim.Exclusive(fmt.Sprint(i, "/", len(values))))
				}
				calls = append(calls, client.Acquire(claims...))
			}
			w.Run(time.Second)
			client.Throttle(c.bandwidth)
			for _, call := range calls {
				call.Commit(values...)
			}
			for _, call := range calls {
				if w.Until(time.Minute, func() bool { return call.Ended }); !call.Ended || call.Err != nil {
					t.Fatalf("a commit has ended: %v, with %v", call.Ended, call.Err)
				}
			}
			if w.Run(6 * time.Second); !holder.Valid() {
				t.Error("the lock is lost")
			}
		})
	}
}
