package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Each write to a record that a checkpoint has yet to reach puts it in the checkpoint's queue.
const checkpointAfter, queueLimit = 64 << 10, 4 * checkpointAfter

var longValue = strings.Repeat("x", wire.MaxValue)

// congestion is a world of long records, with one node whose checkpoint queue is watched.
type congestion struct {
	*sim.World
	client  *sim.Client
	node    *sim.Node
	replica *replica.Replica
	most    int64
}

func inEachRole(t *testing.T, records int, test func(t *testing.T, w *congestion)) {
	t.Helper()
	for _, role := range []string{"witness", "standby"} {
		t.Run(role, func(t *testing.T) {
			w := &congestion{World: start(t, sim.Config{CheckpointAfter: checkpointAfter})}
			w.client = w.AddClient(cluster.Worker, 0)
			for i := range records {
				put(t, w.client, fmt.Sprint(i), longValue)
			}
			w.node = w.Witnesses[0]
			w.replica = w.node.Witness(0).Replica
			if role == "standby" {
				w.node = w.Coordinators[1-w.Leader(0).Index]
				w.replica = w.node.Coordinator(0).Replica
			}
			w.Until(time.Second, w.saved)
			test(t, w)
		})
	}
}

func (w *congestion) saved() bool { return !w.replica.Saving() }

func (w *congestion) beginCheckpoint(t *testing.T) {
	t.Helper()
	for w.saved() {
		put(t, w.client, "0", longValue)
	}
}

func (w *congestion) watch(d time.Duration, done func() bool) bool {
	return w.Until(d, func() bool {
		if w.replica.Ledger.Busy() {
			return false
		}
		w.most = max(w.most, w.replica.Queued())
		return done()
	})
}

// finish demands that the queue passed its limit, by no more than slack, and that the node recovers.
func (w *congestion) finish(t *testing.T, slack int64) {
	t.Helper()
	saved := w.watch(5*time.Second, w.saved)
	if w.most <= queueLimit || w.most > queueLimit+slack {
		t.Errorf("%d bytes were queued, against a limit of %d and %d more", w.most, queueLimit, slack)
	}
	if !saved || !w.Settle(5*time.Second) {
		t.Error("the node does not finish its checkpoint and catch up")
	}
}

func TestStalledCheckpointHoldsBatchesBack(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const records, chunk = 64, 3 * wire.MaxValue
	for _, c := range []struct {
		name  string
		stall time.Duration
		burst bool
	}{
		// The simulator draws a stall's length, up to this.
		{name: "short", stall: 800 * time.Millisecond},
		{name: "long", stall: 4 * time.Second},
		{name: "burst", stall: 4 * time.Second, burst: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			inEachRole(t, records, func(t *testing.T, w *congestion) {
				leader, calls := w.Leader(0), make([]*sim.Call, records)
				for i := 1; i < records; i++ {
					if calls[i] = w.client.Acquire(sim.Exclusive(fmt.Sprint(i))); !calls[i].AwaitGrant(time.Second) {
						t.Fatalf("no grant of record %d: %v", i, calls[i].Err)
					}
				}
				w.beginCheckpoint(t)
				// The node is idle, so what stalls is one write of its checkpoint. Those are paced up to 17 ms apart.
				w.node.Slow = c.stall
				w.Run(18 * time.Millisecond)
				w.node.Slow = 0
				for i := records - 1; i > records/2; i-- {
					if calls[i].Commit("short"); c.burst {
						w.watch(5*time.Millisecond, func() bool { return false })
					} else if !w.watch(5*time.Second, func() bool { return calls[i].Ended }) || calls[i].Err != nil {
						t.Fatalf("no commit of record %d: %v", i, calls[i].Err)
					}
				}
				w.finish(t, chunk)
				if w.Leader(0) != leader {
					t.Error("the lead changed")
				}
				expect(t, w.client, fmt.Sprint(records/2+1), "short")
			})
		})
	}
}

// A disk that stays slow fills the queue again each time that it drains.
func TestSlowCheckpointHoldsBatchesBack(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const records, inBatch = 128, 2
	inEachRole(t, records, func(t *testing.T, w *congestion) {
		leader := w.Leader(0)
		w.beginCheckpoint(t)
		w.node.Slow = 200 * time.Millisecond
		for i := records - 1; i >= 0; i -= inBatch {
			call := w.client.Acquire(sim.Exclusive(fmt.Sprint(i)), sim.Exclusive(fmt.Sprint(i-1)))
			if !w.watch(10*time.Second, func() bool { return call.Granted }) || call.Value(0) != longValue {
				t.Fatalf("no grant of record %d: %v", i, call.Err)
			}
			call.Commit("short", "short")
		}
		w.watch(time.Second, func() bool { return false })
		w.node.Slow = 0
		// Beyond the limit come one batch's records, and those of the chunk that they fill.
		w.finish(t, (inBatch+2)*(wire.MaxValue+1024))
		if w.Leader(0) != leader {
			t.Error("the lead changed")
		}
	})
}

// So no disk of a leader, however slow, holds a batch back.
func TestLeaderWritesNoCheckpointAndGivesUpOneThatItHadBegun(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const records = 128
	w := &congestion{World: start(t, sim.Config{CheckpointAfter: checkpointAfter})}
	w.client = w.AddClient(cluster.Worker, 0)
	first := w.Leader(0)
	write := func() {
		for i := range records {
			put(t, w.client, fmt.Sprint(i), longValue)
		}
	}
	write()
	if index, _ := first.Coordinator(0).Store.Checkpoint(); index != 0 || first.Coordinator(0).Saving() {
		t.Fatalf("the leader has a checkpoint of batch %d, or writes one", index)
	}
	w.node = w.Coordinators[1-first.Index]
	w.replica = w.node.Coordinator(0).Replica
	w.Until(time.Second, w.saved)
	w.beginCheckpoint(t)
	before, _ := w.replica.Store.Checkpoint()
	w.node.Slow = 200 * time.Millisecond
	first.Crash()
	write()
	w.node.Slow = 0
	w.Run(time.Second)
	if after, _ := w.replica.Store.Checkpoint(); w.Leader(0) != w.node || after != before || !w.saved() {
		t.Fatalf("%v leads, and the standby's checkpoint has gone from batch %d to %d", w.Leader(0), before, after)
	}
}
