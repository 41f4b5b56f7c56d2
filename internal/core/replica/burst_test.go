package replica_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/host/store/memfs"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const mib = 1 << 20

// loaded is a node with a checkpoint of 50 MiB, whose log grows as fast as a test says.
type loaded struct {
	installer
	log    *ledgertest.Log
	client *ledgertest.Client
	disk   *memfs.Disk
	op     uint64
	wrote  int // times that a checkpoint has grown or ended

	slow, busy time.Duration // what each job takes the disk, and what all have taken
	jobs       []job
}

type job struct {
	ends time.Duration
	done func()
}

func (s *loaded) Go(work, done func()) {
	if work(); s.slow == 0 {
		done()
		return
	}
	s.jobs, s.busy = append(s.jobs, job{s.now + s.slow, done}), s.busy+s.slow
}

const records = 800

func newLoaded(t *testing.T) *loaded {
	t.Helper()
	s := &loaded{log: ledgertest.New(t, cluster.Generate(1, 3, 1, 1)), disk: memfs.New(1)}
	s.r, s.client = s.start(t), s.log.Worker(1)
	s.r.Ledger, s.r.Wrote = s.log.Ledger, func() { s.wrote++ }
	s.r.Attach(s, s)
	for n := range records {
		s.write(n)
	}
	for s.checkpoint() == 0 {
		s.run(time.Second/100, 9*mib)
	}
	return s
}

func (s *loaded) start(t *testing.T) *replica.Replica {
	t.Helper()
	disk, err := store.Simulate(store.Machine{Dir: s.disk.Mount(), Now: s.Now, Rand: rand.Uint64, Marker: new([]byte)}, store.Options{SegmentBytes: 8 << 10})
	if err != nil {
		t.Fatal(err)
	}
	r, err := replica.Load(replica.Config{Member: s.log.Witness(0), Store: disk, CheckpointAfter: 4 * mib})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (s *loaded) write(n int) {
	s.op++
	s.client.Acked = s.op - 1
	s.log.Stamp(s.client.Frame(ledgertest.Acquire(s.op, lock.Exclusive, strconv.Itoa(n)), ledgertest.Commit(s.op, strings.Repeat("x", wire.MaxValue))))
}

func (s *loaded) checkpoint() uint64 {
	index, _ := s.r.Store.Checkpoint()
	return index
}

// run adds a batch every 10 ms, and counts it as its share of so many bytes a second.
func (s *loaded) run(d time.Duration, perSecond int) {
	for end := s.now + d; s.now < end; s.now += time.Second / 100 {
		for ; len(s.jobs) > 0 && s.jobs[0].ends <= s.now; s.jobs = s.jobs[1:] {
			s.jobs[0].done()
		}
		s.log.Stamp()
		s.r.Grew(perSecond / 100)
		s.r.Step()
	}
}

func (s *loaded) runUntilSaving() {
	for !s.r.Saving() {
		s.run(time.Second/100, 9*mib)
	}
}

// A burst is noticed within this time.
const noticed = 150 * time.Millisecond

func TestNoCheckpointIsWrittenInABurstAndOneFollowsIt(t *testing.T) {
	s := newLoaded(t)
	s.run(noticed, 30*mib)
	wrote, before := s.wrote, s.checkpoint()
	if s.run(time.Second, 30*mib); s.wrote != wrote || s.r.Saving() {
		t.Fatal("it has written in the burst")
	}
	if s.run(2*time.Second, 9*mib); s.checkpoint() == before {
		t.Error("it has written none after the burst")
	}
}

func TestACheckpointWaitsOutAShortBurst(t *testing.T) {
	s := newLoaded(t)
	s.runUntilSaving()
	begun := s.r.Writing()
	s.run(noticed, 30*mib)
	wrote := s.wrote
	if s.run(time.Second/4, 30*mib); s.wrote != wrote {
		t.Fatal("it has written in the burst")
	}
	for s.r.Saving() {
		s.run(time.Second/100, 9*mib)
	}
	if s.checkpoint() != begun {
		t.Errorf("the checkpoint is of batch %d, and not the one begun at %d", s.checkpoint(), begun)
	}
}

func TestABurstThatChangesManyRecordsEndsACheckpointAndIsNotHeldBack(t *testing.T) {
	s := newLoaded(t)
	s.runUntilSaving()
	s.run(noticed, 30*mib)
	for n := range 80 {
		s.write(records - 1 - n)
		if s.run(time.Second/500, 20*mib); s.r.Congested() {
			t.Fatal("batches are held back")
		}
	}
	if s.r.Saving() || s.r.Queued() > 0 {
		t.Errorf("it keeps %d bytes for the checkpoint", s.r.Queued())
	}
}

func TestTheLogStaysBoundedUnderALastingPeak(t *testing.T) {
	s := newLoaded(t)
	_, size := s.r.Store.Checkpoint()
	const perBatch = 60 * mib / 100
	for range 500 {
		s.run(time.Second/100, 100*perBatch)
		if logged := int64(s.log.Ledger.Tip().Index-s.checkpoint()) * perBatch; logged > 2*size && s.now > 3*time.Second {
			t.Fatalf("%d MiB of log follow a checkpoint of %d", logged/mib, size/mib)
		}
	}
}

func TestASupplementLeavesASlowDiskToTheLogAndStillEnds(t *testing.T) {
	s := newLoaded(t)
	for n := range 300 {
		s.write(n)
	}
	s.r.Grew(4 * mib)
	before, began := s.r.Store.Supplemented(), s.now
	for s.slow = 50 * time.Millisecond; s.r.Store.Supplemented() == before && s.now < began+10*time.Second; {
		s.run(time.Second/100, 2*mib)
	}
	if took := s.now - began; s.r.Store.Supplemented().Index <= before.Index || s.busy > took/3 {
		t.Errorf("it took the disk for %v of %v, and left the supplement %v", s.busy, took, s.r.Store.Supplemented())
	}
}

func TestAStandbysSupplementKeepsPaceWithTheLogOnASlowDisk(t *testing.T) {
	s := newLoaded(t)
	s.r.KeepsNoLog = true
	for n := range 300 {
		s.write(n)
	}
	s.r.Grew(4 * mib)
	before := s.r.Store.Supplemented()
	s.slow = 50 * time.Millisecond
	if s.run(time.Second, 9*mib); s.r.Store.Supplemented() == before {
		t.Error("a supplement of 19 MiB is not written after 9 of log")
	}
}

func TestAStandbyWritesALargeCheckpointBeforeMuchLogHasPassed(t *testing.T) {
	s := newLoaded(t)
	s.r.KeepsNoLog, s.r.CheckpointAfter = true, mib/4
	s.runUntilSaving()
	for s.r.Saving() {
		if s.run(time.Second/100, 9*mib); s.r.Logged() > 10*s.r.CheckpointAfter {
			t.Fatalf("a start would replay %d bytes", s.r.Logged())
		}
	}
}

func TestACheckpointRestsOnASlowDiskOnlyWhileItKeepsPaceWithTheLog(t *testing.T) {
	for perSecond, rests := range map[int]bool{0: true, 9 * mib: false} {
		s := newLoaded(t)
		s.runUntilSaving()
		s.slow = 50 * time.Millisecond
		if s.run(time.Second, perSecond); (s.busy <= time.Second/3) != rests {
			t.Errorf("beside %d bytes of log, it took the disk for %v of a second", perSecond, s.busy)
		}
	}
}

func TestACheckpointThatAPeerCopiesGoesOnInABurst(t *testing.T) {
	s := newLoaded(t)
	s.run(time.Second/5, 30*mib)
	s.r.SaveNow()
	begun := s.r.Writing()
	if s.run(time.Second/2, 30*mib); s.checkpoint() != begun {
		t.Errorf("the checkpoint is of batch %d, and not the one begun at %d", s.checkpoint(), begun)
	}
}

func (s *loaded) grow(n int, perSecond int) {
	for range n {
		s.write(int(s.op))
		s.run(time.Second/100, perSecond)
	}
}

// It would otherwise leave all of its log for the first work after it to pay off.
func TestAnImportIsNotWaitedOut(t *testing.T) {
	s := newLoaded(t)
	s.run(time.Second/100, 9*mib)
	before := s.checkpoint()
	if s.grow(records/2, 20*mib); s.checkpoint() == before && !s.r.Saving() {
		t.Error("no checkpoint has begun")
	}
}

func TestABurstIsWaitedOutThoughTheLastCheckpointIsOfAMuchSmallerShard(t *testing.T) {
	s := newLoaded(t)
	for range records {
		s.write(int(s.op))
	}
	s.run(time.Second/100, 0)
	s.run(noticed, 30*mib)
	wrote := s.wrote
	if s.run(2*time.Second, 30*mib); s.wrote != wrote {
		t.Error("it has written in the burst")
	}
}

func TestAnImportIsSavedOnceAndGetsItsCheckpointLater(t *testing.T) {
	lengthy.Test(t)
	s := newLoaded(t)
	s.run(time.Second/100, 9*mib)
	before := s.checkpoint()
	s.grow(records, 100*wire.MaxValue)
	s.run(time.Second, mib)
	if behind := s.restarted(t); behind > 250 || s.checkpoint() != before {
		t.Errorf("a start would replay %d batches, and the checkpoint has gone from batch %d to %d", behind, before, s.checkpoint())
	}
	for range 120 {
		s.now += time.Second
		s.r.Step()
	}
	if s.run(5*time.Second, 0); s.checkpoint() == before {
		t.Error("no checkpoint has followed")
	}
}
