package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// smallDisks is a world whose servers have the real gauge, and disks of which the records take 85% of what they may.
type smallDisks struct {
	*sim.World
	client  *sim.Client
	records int
	bytes   int64
	refused int // checkpoints
}

func startOnSmallDisks(t *testing.T, records int) *smallDisks {
	t.Helper()
	const segment = 512 << 10
	w := &smallDisks{World: start(t, sim.Config{CheckpointAfter: segment, Store: store.Options{SegmentBytes: segment, RetainBytes: 1 << 30}}), records: records}
	w.bytes, w.client = int64(4*records*wire.MaxValue*100/85+4*segment), w.AddClient(cluster.Worker, 0)
	for _, n := range w.Servers() {
		n.LimitDisk(w.bytes)
	}
	w.Logged = func(_ *sim.Node, line string) {
		if strings.Contains(line, "the checkpoint does not fit") {
			w.refused++
		}
	}
	w.overwrite(t, records, records)
	return w
}

// overwrite writes so many times to the first few records, and returns the longest that a write took.
func (w *smallDisks) overwrite(t *testing.T, few, writes int) (longest time.Duration) {
	t.Helper()
	for i := range writes {
		began, call := w.Now(), w.client.Acquire(sim.Exclusive(fmt.Sprint(i%few)))
		if !call.AwaitGrant(10 * time.Second) {
			t.Fatalf("write %d has no grant: %v", i, w.Err())
		}
		if call.Commit(longValue); !w.Until(10*time.Second, func() bool { return call.Ended }) || call.Err != nil {
			t.Fatalf("write %d is not saved: %v, %v", i, call.Err, w.Err())
		}
		longest = max(longest, w.Now()-began)
	}
	return longest
}

func (w *smallDisks) demandAllFitted(t *testing.T) {
	t.Helper()
	if w.refused > 0 {
		t.Errorf("%d checkpoints did not fit", w.refused)
	}
}

func (w *smallDisks) demandNoBlame(t *testing.T, epoch wire.Epoch) {
	t.Helper()
	if now := w.Certified(0).Epoch; now != epoch {
		t.Errorf("the epoch has gone from %d to %d", epoch, now)
	}
	for _, n := range w.Witnesses {
		if records, err := n.Witness(0).Store.Evidence(); len(records) > 0 || err != nil {
			t.Errorf("%s has %d records against the leader: %v", n, len(records), err)
		}
	}
}

func TestSlowDisksPaceTheLogAndCostNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, rate := range []int{500 << 10, 4 << 20} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			w := startOnSmallDisks(t, 128)
			for _, n := range w.Witnesses {
				n.SaveRate = rate
			}
			epoch := w.Certified(0).Epoch
			longest, whole := w.overwrite(t, 4, 6*w.records), time.Duration(w.records*wire.MaxValue)*time.Second/time.Duration(rate)
			if w.demandAllFitted(t); longest > whole/4 {
				t.Errorf("a write took %v, where a checkpoint takes %v", longest, whole)
			}
			w.demandNoBlame(t, epoch)
		})
	}
}

func TestBatchesThatWaitForStalledCheckpointsCostNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := startOnSmallDisks(t, 128)
	newSteady(w.World)
	setRate := func(rate int) {
		for _, n := range w.Witnesses {
			n.SaveRate = rate
		}
	}
	setRate(4 << 20)
	epoch := w.Certified(0).Epoch
	for slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool { return !n.Witness(0).ShortOfRoom() }) {
		w.overwrite(t, 1, 1)
	}
	setRate(600 << 10)
	for at := time.Duration(0); at < 6*time.Second; at += 50 * time.Millisecond {
		w.After(at, func() {
			for _, n := range w.Witnesses {
				n.Do(0, func() {
					if complaint := n.Witness(0).Status().Complaint; complaint != "" {
						t.Errorf("%s says of the leader that %s", n, complaint)
					}
				})
			}
		})
	}
	w.After(2*time.Second, func() { setRate(0) })
	if longest := w.overwrite(t, 4, w.records); longest < time.Second {
		t.Fatalf("cannot stage: no write has waited for more than %v", longest)
	}
	w.demandAllFitted(t)
	w.demandNoBlame(t, epoch)
}

func TestAWaitingNewcomerKeepsRoomForItsCheckpoint(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := startOnSmallDisks(t, 64)
	order := w.Change(func(f *cluster.File) {
		f.Shards = slices.Clone(f.Shards)
		f.Shards[0].Witnesses = []cluster.Node{w.Node(cluster.Witness, 3), w.Node(cluster.Witness, 4), w.Node(cluster.Witness, 5)}
	})
	newcomers := w.Prepare(order)
	for _, n := range newcomers {
		n.LimitDisk(w.bytes)
	}
	newcomers[2].Pause() // so that the order stays one
	w.Witnesses[0].HandIn(order.File, func(err error) { t.Fatal(err) })
	for range 6 {
		w.overwrite(t, w.records, w.records)
		w.Run(300 * time.Millisecond)
	}
	newcomers[2].Resume()
	if !w.Until(20*time.Second, func() bool { return w.FileOf(0).Version == order.File.Version }) {
		t.Fatalf("the change does not take effect: %v", w.Err())
	}
	w.overwrite(t, w.records, 2*w.records)
	w.demandAllFitted(t)
}

// killReaders has each of so many keys ask for all records, and die before it has read them.
func (w *smallDisks) killReaders(readers int) {
	var names []string
	for i := range w.records {
		names = append(names, fmt.Sprint(i))
	}
	for range readers {
		reader := w.AddClient(cluster.Reader, 0)
		reader.Get("0")
		w.Run(100 * time.Millisecond)
		w.Drop(sim.To(reader.Node))
		reader.Get(names...)
		w.Run(20 * time.Millisecond)
		reader.Kill()
	}
}

func TestDeadReadersFillNoDisk(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := startOnSmallDisks(t, 32)
	w.killReaders(8)
	w.Run(15 * time.Second)
	w.overwrite(t, w.records, 4*w.records)
	w.demandAllFitted(t)
}

// So 0.6.0 could leave a disk: with so much log that no checkpoint fits beside it.
func TestWitnessesWithNoRoomForACheckpointServeAndRecoverOnLargerDisks(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := start(t, sim.Config{CheckpointAfter: 1 << 30, Store: store.Options{SegmentBytes: 512 << 10}})
	s := &smallDisks{World: w, client: w.AddClient(cluster.Worker, 0)}
	s.overwrite(t, 32, 160)
	w.CheckpointAfter = 512 << 10
	for _, n := range w.Witnesses {
		n.Kill()
		used := usage(t, n)
		n.LimitDisk(used + 1<<20)
		n.Start()
	}
	w.Run(5 * time.Second)
	s.overwrite(t, 1, 2)
	for _, n := range w.Witnesses {
		n.LimitDisk(32 << 20)
	}
	if !w.Until(20*time.Second, func() bool {
		return !slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool { index, _ := n.Witness(0).Store.Checkpoint(); return index == 0 })
	}) {
		t.Error("no checkpoint follows once there is room")
	}
}

// Another program fills the disk for a moment.
func TestARefusedCheckpointIsTriedAgainBeforeTheLogTakesItsRoom(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := startOnSmallDisks(t, 128)
	w.Run(5 * time.Second)
	n := w.Witnesses[0]
	n.SaveRate = 1 << 20
	for !n.Witness(0).Saving() {
		w.overwrite(t, 1, 1)
	}
	w.Run(2 * time.Second)
	n.LimitDisk(usage(t, n) + 1<<20)
	if !w.Until(10*time.Second, func() bool { return w.refused > 0 }) {
		t.Fatal("cannot stage: no checkpoint is refused")
	}
	n.LimitDisk(w.bytes)
	w.overwrite(t, 4, 6*w.records)
	if err := w.Err(); err != nil {
		t.Error(err)
	}
}

func usage(t *testing.T, n *sim.Node) (used int64) {
	t.Helper()
	files, err := n.Disk(0).Mount().List()
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range files {
		used += f.Size
	}
	return used
}
