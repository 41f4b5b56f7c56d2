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
				if !bytes.Equal(s.ReadChanges(batch), pageUpTo(batch+batch%2)) {
					t.Fatalf("seed %d: the page of batch %d is wrong or gone; %d were synced, and %d are said to be there", seed, batch, synced, last)
				}
			}
			disk.DownAfter(rng.IntN(60))
			for last += 2; s.SaveChanges(last, pageUpTo(last)) == nil; last += 2 {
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
		if err := s.SaveChanges(last, pageUpTo(last)); err != nil {
			t.Fatal(err)
		}
	}
	disk.Kill()
	disk.Flip(fileName(changesPrefix, 0), 8*100)
	if s = openForChanges(t, disk, rng); s.ReadChanges(1) != nil || !bytes.Equal(s.ReadChanges(2), pageUpTo(2)) {
		t.Fatal("the damaged page is served, or the next is not")
	}
	if err := s.DropChanges(); err != nil || s.ChangesSaved() != 0 || s.ReadChanges(30) != nil {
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
			if err := s.SaveChanges(last, pageUpTo(last)); err != nil && !errors.Is(err, errNoRoom) {
				t.Fatal(err)
			}
		}
		if err := s.Write([]core.Change{{Batch: make([]byte, 1000), Index: index}}); err != nil {
			t.Fatalf("batch %d: %v", index, err)
		}
		if index == 40 && (s.ReadChanges(last) == nil || bytes.Equal(s.ReadChanges(1), pageUpTo(1))) {
			t.Fatal("it is not the oldest pages that have gone")
		}
	}
}
