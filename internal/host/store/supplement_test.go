package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
)

// noise does not compress.
func noise(seed uint64, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

func beginSupplement(s *Store, index uint64, chunks ...[]byte) (core.StateWriter, error) {
	checkpoint, _ := s.Checkpoint()
	w, err := s.NewSupplement(checkpoint, core.Supplemented{Index: index, Logged: int64(index) * 10})
	for i := 0; err == nil && i < len(chunks); i++ {
		if err = w.Write(chunks[i]); err != nil {
			w.Abort()
		}
	}
	return w, err
}

func supplement(s *Store, index uint64, chunks ...[]byte) error {
	w, err := beginSupplement(s, index, chunks...)
	if err != nil {
		return err
	}
	return w.Commit()
}

func readSupplements(t *testing.T, s *Store) (chunks [][]byte) {
	t.Helper()
	index, _ := s.Checkpoint()
	check(t, s.ReadState(index, 2, func(group [][]byte) error {
		for _, chunk := range group {
			chunks = append(chunks, append([]byte{}, chunk...))
		}
		return nil
	}))
	return chunks[len(s.checkpoints[len(s.checkpoints)-1].offsets):]
}

func wantSupplements(t *testing.T, s *Store, index uint64, chunks ...[]byte) {
	t.Helper()
	if got := readSupplements(t, s); s.Supplemented() != (core.Supplemented{Index: index, Logged: int64(index) * 10}) || !equal(got, chunks) {
		t.Fatalf("the supplements are %+v in %d chunks, and not up to %d in %d", s.Supplemented(), len(got), index, len(chunks))
	}
}

// withCheckpoint has ten batches, and a checkpoint of the first.
func withCheckpoint(t *testing.T, seed uint64) *world {
	t.Helper()
	w := newWorld(t, seed)
	check(t, w.open())
	appendBatches(t, w.store, 10, 8)
	commit(t, w.store, 1, noise(0, 5000))
	return w
}

func (w *world) restart() *Store {
	w.disk.Crash()
	w.must(w.open())
	return w.store
}

func TestSupplementsOutlastARestartAndGoWithTheirCheckpoint(t *testing.T) {
	w := withCheckpoint(t, 1)
	a, b, c := noise(1, stepBytes), noise(2, 10), batch(3, 4000)
	check(t, supplement(w.store, 2, a, b))
	check(t, supplement(w.restart(), 3, c))
	wantSupplements(t, w.store, 3, a, b, c)
	wantSupplements(t, w.restart(), 3, a, b, c)
	if chunks, err := readCheckpoint(w.store, 1); err != nil || !equal(chunks, [][]byte{noise(0, 5000)}) {
		t.Fatal("a peer would copy something else:", err)
	}
	late, err := beginSupplement(w.store, 4, a)
	check(t, err)
	for index := range uint64(3) { // so that the file would be used again
		commit(t, w.store, 5+index, noise(index, stepBytes))
	}
	check(t, late.Commit())
	wantSupplements(t, w.restart(), 0)
	_, err = w.store.NewSupplement(1, core.Supplemented{Index: 8})
	wantErr(t, err, core.ErrGone)
}

// The chunks have one length, so that those of different attempts line up.
func TestAPowerCutLeavesASupplementWholeOrAbsent(t *testing.T) {
	for seed := range *seeds / 10 {
		for steps, faulted := 0, true; faulted; steps++ {
			w := withCheckpoint(t, seed)
			first := noise(1, 100)
			check(t, supplement(w.store, 2, first))
			unfinished, err := beginSupplement(w.store, 3, noise(2, stepBytes), noise(3, stepBytes), noise(4, stepBytes))
			check(t, err)
			check(t, unfinished.(*supplementWriter).sync())
			unfinished.Abort()
			w.disk.DownAfter(steps)
			second := [][]byte{noise(5, stepBytes), noise(6, stepBytes)}
			faulted = supplement(w.store, 3, second...) != nil
			if s := w.restart(); faulted && s.Supplemented().Index == 2 {
				wantSupplements(t, s, 2, first)
			} else {
				wantSupplements(t, s, 3, first, second[0], second[1])
			}
		}
	}
}

func TestRecordsOfTwoAttemptsMakeNoSupplement(t *testing.T) {
	w := withCheckpoint(t, 1)
	check(t, supplement(w.store, 2, noise(1, 100), noise(2, 100)))
	c := w.store.checkpoints[0]
	firstChunk := c.supplements.chunks[0]
	f, err := w.store.dir.Open(c.name())
	check(t, err)
	old, err := readAt(f, make([]byte, firstChunk.end-firstChunk.start), fileHeaderSize+firstChunk.start)
	check(t, err)
	c.supplements = supplements{}
	check(t, supplement(w.store, 2, noise(3, 100), noise(4, 100)))
	_, err = f.WriteAt(old, fileHeaderSize+firstChunk.start)
	check(t, errors.Join(err, f.Sync()))
	wantSupplements(t, w.restart(), 0)
}

func TestADamagedSupplementGoesWithThoseAfterItForGood(t *testing.T) {
	w := withCheckpoint(t, 1)
	for index := range uint64(3) {
		check(t, supplement(w.store, 2+index, noise(index, 100)))
	}
	c := w.store.checkpoints[0]
	w.disk.Flip(c.name(), 8*(fileHeaderSize+c.supplements.chunks[1].end-1))
	wantSupplements(t, w.restart(), 2, noise(0, 100))
	check(t, supplement(w.store, 3, noise(9, 100)))
	wantSupplements(t, w.restart(), 3, noise(0, 100), noise(9, 100))
}

func TestOnlyANodeWithoutALogHasSupplementsBeyondIt(t *testing.T) {
	w := withCheckpoint(t, 1)
	beyond, err := beginSupplement(w.store, 11, noise(1, 100))
	check(t, err)
	check(t, beyond.Install())
	check(t, supplement(w.store, 12, noise(2, 100)))
	wantSupplements(t, w.restart(), 11, noise(1, 100))
}

func TestSupplementsGiveWayOnASmallDisk(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: tightSegment})
	w.disk.SetCapacity(tightDisk)
	for range 5 {
		churn(t, s, 1)
		_, last := s.Bounds()
		var err error
		for n := uint64(0); err == nil; n++ {
			err = supplement(s, last, noise(n, 10<<10))
		}
		if wantErr(t, err, core.ErrGone); len(readSupplements(t, s)) == 0 {
			t.Fatal("none has been written")
		}
		appendBatches(t, s, 20, 2048)
		wantSupplements(t, s, 0)
		wantErr(t, supplement(s, last, noise(0, 10)), core.ErrGone)
	}
}

func TestACheckpointGivesUpTheRestOfAReusedFileOnASmallDisk(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: tightSegment})
	appendBatches(t, s, 3, 8)
	commit(t, s, 1, noise(1, tightState))
	check(t, supplement(s, 2, noise(2, tightState)))
	commit(t, s, 2, noise(3, tightState))
	next, err := s.NewCheckpoint(3)
	check(t, err)
	before := used(t, s)
	w.disk.SetCapacity(before)
	if check(t, next.Write(noise(4, 100))); used(t, s) > before-tightState {
		t.Errorf("it still takes %d bytes of %d", used(t, s), before)
	}
}

// A supplement rests for as long as a burst lasts.
func TestASupplementThatRestsGivesWayToTheLog(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: tightSegment})
	w.disk.SetCapacity(tightDisk)
	appendBatches(t, s, 3, 8)
	commit(t, s, 1, noise(1, 100))
	resting, err := beginSupplement(s, 3, noise(2, stepBytes))
	check(t, err)
	appendBatches(t, s, 60, 2048)
	wantErr(t, resting.Commit(), core.ErrGone)
	wantSupplements(t, w.restart(), 0)
}
