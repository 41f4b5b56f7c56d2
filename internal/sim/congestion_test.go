package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/cluster"
	"github.com/lockledger/lockledger/internal/replica"
	"github.com/lockledger/lockledger/internal/sim"
	"github.com/lockledger/lockledger/internal/wire"
)

// Each write to a record that a checkpoint has yet to reach puts it in the checkpoint's queue.
func TestStalledCheckpointHoldsBatchesBack(t *testing.T) {
	const records, after = 64, 64 << 10
	for _, role := range []string{"witness", "leader", "standby"} {
		t.Run(role, func(t *testing.T) {
			w := start(t, sim.Config{CheckpointAfter: after})
			c, value := w.AddClient(cluster.Worker, 0), strings.Repeat("x", wire.MaxValue)
			for i := range records {
				put(t, c, fmt.Sprint(i), value)
			}
			n, r := w.Witnesses[0], (*replica.Replica)(nil)
			if r = n.Witness(0).Replica; role != "witness" {
				if n = w.Leader(0); role == "standby" {
					n = w.Coordinators[1-n.Index]
				}
				r = n.Coordinator(0).Replica
			}
			w.Until(time.Second, func() bool { return !r.Saving() })
			calls := make([]*sim.Call, records)
			for i := 1; i < records; i++ {
				if calls[i] = c.Acquire(sim.Exclusive(fmt.Sprint(i))); !calls[i].AwaitGrant(time.Second) {
					t.Fatalf("no grant of record %d: %v", i, calls[i].Err)
				}
			}
			for !r.Saving() {
				put(t, c, "0", value)
			}
			// The node is idle, so what stalls is one write of its checkpoint.
			n.Slow = 4 * time.Second
			w.Run(5 * time.Millisecond)
			n.Slow = 0
			var most int64
			watch := func(done func() bool) bool {
				return w.Until(5*time.Second, func() bool { most = max(most, r.Queued()); return done() })
			}
			// One at a time, since the limit may be passed by a batch.
			for i := records - 1; i > records/2; i-- {
				if calls[i].Commit("short"); !watch(func() bool { return calls[i].Ended }) || calls[i].Err != nil {
					t.Fatalf("no commit of record %d: %v", i, calls[i].Err)
				}
			}
			const limit, chunk = 4 * after, 3 * wire.MaxValue
			saved := watch(func() bool { return !r.Saving() })
			if most <= limit || most > limit+chunk {
				t.Errorf("%d bytes were queued, against a limit of %d and one chunk", most, limit)
			}
			if !saved || !w.Settle(5*time.Second) {
				t.Error("the node does not finish its checkpoint and catch up")
			}
			expect(t, c, fmt.Sprint(records/2+1), "short")
		})
	}
}
