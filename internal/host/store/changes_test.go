package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/memfs"
)

func openForChanges(t *testing.T, disk *memfs.Disk, rng *rand.Rand) *Store {
	t.Helper()
	s, err := Simulate(Machine{Dir: disk.Mount(), Now: func() time.Duration { return 0 }, Rand: rng.Uint64, Marker: new([]byte)}, Options{SegmentBytes: 8 << 10})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func pageUpTo(last uint64) []byte { return bytes.Repeat([]byte{byte(last)}, 300+int(last*397%2000)) }

func TestSyncedChangesOutlastCrashesAndNoTornPageIsServed(t *testing.T) {
	for seed := range uint64(40) {
		disk, rng := memfs.New(seed), rand.New(rand.NewPCG(seed, 0))
		var synced uint64
		for range 8 {
			s := openForChanges(t, disk, rng)
			last := s.ChangesSaved()
			for batch := uint64(1); batch <= max(last, synced); batch++ {
				if !bytes.Equal(pageWith(s, batch), pageUpTo(batch+batch%2)) {
					t.Fatalf("seed %d: the page of batch %d is wrong or gone; %d were synced, and %d are said to be there", seed, batch, synced, last)
				}
			}
			disk.DownAfter(rng.IntN(60))
			for last += 2; s.SaveChanges(core.PageEnd{Batch: last}, pageUpTo(last)) == nil; last += 2 {
				if rng.IntN(4) == 0 && s.SyncChanges() == nil {
					synced = last
				}
			}
			[]func(){disk.Crash, disk.Kill}[rng.IntN(2)]()
		}
	}
}

func TestADamagedPageOfChangesIsOnlyGone(t *testing.T) {
	disk, rng := memfs.New(1), rand.New(rand.NewPCG(1, 0))
	s := openForChanges(t, disk, rng)
	for last := uint64(1); last <= 30; last++ {
		if err := s.SaveChanges(core.PageEnd{Batch: last}, pageUpTo(last)); err != nil {
			t.Fatal(err)
		}
	}
	disk.Kill()
	disk.Flip(fileName(changesPrefix, 0), 8*100)
	if s = openForChanges(t, disk, rng); pageWith(s, 1) != nil || !bytes.Equal(pageWith(s, 2), pageUpTo(2)) {
		t.Fatal("the damaged page is served, or the next is not")
	}
	if err := s.DropChanges(); err != nil || s.ChangesSaved() != 0 || pageWith(s, 30) != nil {
		t.Fatalf("pages are left after a drop: %v", err)
	}
}

func TestChangesGiveWayToTheLog(t *testing.T) {
	disk := memfs.New(1)
	disk.SetCapacity(256 << 10)
	s := openForChanges(t, disk, rand.New(rand.NewPCG(1, 0)))
	var last uint64
	for index := uint64(1); index <= 120; index++ {
		for range 3 {
			last++
			if err := s.SaveChanges(core.PageEnd{Batch: last}, pageUpTo(last)); err != nil && !errors.Is(err, errNoRoom) {
				t.Fatal(err)
			}
		}
		if err := s.Write([]core.Change{{Batch: make([]byte, 1000), Index: index}}); err != nil {
			t.Fatalf("batch %d: %v", index, err)
		}
		if index == 40 && (pageWith(s, last) == nil || bytes.Equal(pageWith(s, 1), pageUpTo(1))) {
			t.Fatal("it is not the oldest pages that have gone")
		}
	}
}

func pageWith(s *Store, batch uint64) []byte {
	page, _ := s.ReadChanges(core.PageEnd{Batch: batch, Step: 1})
	return page
}

func TestPagesThatEndInsideABatchOutlastARestart(t *testing.T) {
	disk, rng := memfs.New(1), rand.New(rand.NewPCG(1, 0))
	ends := []core.PageEnd{{Batch: 1}, {Batch: 2, Step: 3}, {Batch: 2, Step: 6}, {Batch: 2}}
	for saved := range ends { // each start makes the earlier ones again
		s := openForChanges(t, disk, rng)
		for i, end := range ends[:saved+1] {
			if err := s.SaveChanges(end, pageUpTo(uint64(i))); err != nil {
				t.Fatal(err)
			}
		}
		disk.Kill()
	}
	s := openForChanges(t, disk, rng)
	for step, i := range map[uint32]uint64{1: 1, 3: 1, 4: 2, 7: 3} {
		if page, end := s.ReadChanges(core.PageEnd{Batch: 2, Step: step}); end != ends[i] || !bytes.Equal(page, pageUpTo(i)) {
			t.Errorf("step %d gives the page up to %v", step, end)
		}
	}
}
