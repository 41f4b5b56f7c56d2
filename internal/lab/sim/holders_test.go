package sim_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func startLong(t *testing.T, records int, disks store.Options) (w *congestion, overwrite func()) {
	t.Helper()
	w = &congestion{World: start(t, sim.Config{CheckpointAfter: checkpointAfter, Store: disks})}
	w.client = w.AddClient(cluster.Worker, 0)
	overwrite = func() {
		for i := range records {
			put(t, w.client, fmt.Sprint(i), longValue)
		}
	}
	overwrite()
	return w, overwrite
}

// hangCheckpoint makes one write of the node's next checkpoint take hours.
func (w *congestion) hangCheckpoint(t *testing.T) {
	t.Helper()
	w.Until(time.Second, w.saved)
	// If none of its writes begins in the slow spell, it is tried again with the checkpoint after.
	for range 5 {
		w.beginCheckpoint(t)
		w.node.Slow = 1000 * time.Hour
		w.Run(18 * time.Millisecond)
		if w.node.Slow = 0; !w.Until(time.Second, w.saved) {
			return
		}
	}
	t.Fatal("cannot stage: no checkpoint hangs")
}

func TestHungPeerDoesNotLetTheLogOutgrowItsRoom(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const records = 64
	const limit = records * wire.MaxValue * 5 / 4
	w, _ := startLong(t, records, store.Options{})
	for _, n := range w.Witnesses {
		n.LimitDisk(4*limit + 4*w.Store.SegmentBytes)
	}
	w.node, w.replica = w.Witnesses[0], w.Witnesses[0].Witness(0).Replica
	w.hangCheckpoint(t)
	for i := range 3 * records {
		put(t, w.client, fmt.Sprint(i%records), longValue)
		if logged := w.Witnesses[1].Witness(0).Logged(); logged > limit+2*wire.MaxValue {
			t.Fatalf("%d bytes of log, on a disk that is sure to hold %d", logged, limit)
		}
	}
	if w.saved() {
		t.Fatal("cannot stage: the disk does not hang")
	}
}

func TestStandbyWithAHungDiskTakesOver(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, hang := range map[string]func(*testing.T, *congestion, func()){
		"in a checkpoint": func(t *testing.T, w *congestion, overwrite func()) {
			w.hangCheckpoint(t)
			if overwrite(); !w.replica.Congested() {
				t.Fatal("cannot stage: the standby is not held back")
			}
		},
		"in a refill": func(t *testing.T, w *congestion, overwrite func()) {
			w.node.Kill()
			overwrite()
			w.Run(time.Second) // for the witnesses' checkpoints, which drop the log
			w.node.Start()
			if !w.Until(time.Second, w.node.Coordinator(0).Refilling) {
				t.Fatal("cannot stage: the standby does not refill")
			}
			w.node.Slow = 1000 * time.Hour
			w.Run(200 * time.Millisecond)
			w.node.Slow = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, overwrite := startLong(t, 64, store.Options{RetainBytes: 1, SegmentBytes: 64 << 10})
			leader := w.Leader(0)
			w.node = w.Coordinators[1-leader.Index]
			w.replica = w.node.Coordinator(0).Replica
			hang(t, w, overwrite)
			leader.Kill()
			if !w.Until(3*time.Second, func() bool { return w.Leader(0) == w.node }) {
				t.Fatal("the standby does not take over")
			}
			expect(t, w.client, "63", longValue)
		})
	}
}

// heapAtInstall measures the heap when a refill has loaded, and is about to replace the old state.
type heapAtInstall struct {
	core.Store
	heap *int64
}

type measuredWriter struct {
	core.CheckpointWriter
	heap *int64
}

func (h heapAtInstall) NewCheckpoint(index uint64) (core.CheckpointWriter, error) {
	w, err := h.Store.NewCheckpoint(index)
	return measuredWriter{w, h.heap}, err
}

func (h measuredWriter) Install() error {
	err := h.CheckpointWriter.Install() // first, since it frees files of the simulated disk
	*h.heap = liveHeap()
	return err
}

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// It measures the process's heap, and so runs alone.
func TestRefillHoldsOneLedger(t *testing.T) {
	lengthy.Test(t)
	const records = 256
	const state = records * wire.MaxValue
	for _, role := range []string{"witness", "standby"} {
		t.Run(role, func(t *testing.T) {
			w, overwrite := startLong(t, records, store.Options{RetainBytes: 1, SegmentBytes: 64 << 10})
			n := w.Witnesses[0]
			if role == "standby" {
				n = w.Coordinators[1-w.Leader(0).Index]
			}
			n.Stop()
			overwrite()
			w.Run(time.Second)
			n.Start()
			var r *replica.Replica
			if role == "standby" {
				r = n.Coordinator(0).Replica
			} else {
				r = n.Witness(0).Replica
			}
			if !w.Until(5*time.Second, r.Refilling) || r.Ledger.Footprint() < state*3/4 {
				t.Fatal("cannot stage: it does not refill beside its old state")
			}
			var during int64
			copied := false
			r.Store = heapAtInstall{Store: r.Store, heap: &during}
			w.Logged = func(by *sim.Node, line string) {
				copied = copied || by == n && strings.Contains(line, "copied the state")
			}
			if !w.Until(5*time.Second, func() bool { return copied }) || during == 0 {
				t.Fatal("the refill does not end")
			}
			if freed := during - liveHeap(); freed > state { // the copy's buffers take less
				t.Errorf("%d bytes were freed only once the new state of %d had loaded", freed, state)
			}
			if !w.Settle(5 * time.Second) {
				t.Error("it does not catch up")
			}
		})
	}
}
