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

// Each read of a record that a checkpoint has yet to reach puts it in the checkpoint's queue.
func TestSlowCheckpointHoldsBatchesBack(t *testing.T) {
	const records, after, inBatch = 128, 64 << 10, 2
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
			for !r.Saving() {
				put(t, c, "0", value)
			}
			n.Slow = 200 * time.Millisecond
			var most int64
			watch := func(d time.Duration) {
				w.Until(d, func() bool { most = max(most, r.Queued()); return false })
			}
			for i := records - 1; i >= 0; i -= inBatch {
				call := c.Acquire(sim.Shared(fmt.Sprint(i)), sim.Shared(fmt.Sprint(i-1)))
				for end := w.Now() + 10*time.Second; !call.Granted && w.Now() < end; {
					watch(time.Millisecond)
				}
				if !call.Granted || call.Value(0) != value {
					t.Fatalf("no grant of record %d: %v", i, call.Err)
				}
				call.Release()
			}
			watch(time.Second)
			// Beyond the limit come one batch's records, and those of the chunk that they fill.
			if limit := int64(4 * after); most <= limit || most > limit+(inBatch+2)*(wire.MaxValue+1024) {
				t.Errorf("%d bytes were queued, against a limit of %d", most, limit)
			}
			if n.Slow = 0; !w.Until(5*time.Second, func() bool { return !r.Saving() }) || !w.Settle(5*time.Second) {
				t.Error("the node does not finish its checkpoint and catch up")
			}
		})
	}
}
