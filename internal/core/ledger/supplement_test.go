package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

func loadSupplemented(file *cluster.File, chunks [][]byte) (*ledger.Ledger, error) {
	loader := ledger.NewLoader(file, 0)
	loader.AllowSupplements()
	if err := loader.AddAll(chunks); err != nil {
		return nil, err
	}
	return loader.Ledger()
}

// store writes a snapshot while the world goes on. It returns no chunks if the snapshot's batch is undone, or for no reason.
func (w *world) store(s *ledger.Snapshot) [][]byte {
	defer s.Abandon()
	chunks, err := drain(s, func() {
		for range w.rand.IntN(4) {
			w.step()
		}
		if w.oneIn(6) {
			w.undo(1 + w.rand.IntN(4))
		}
	})
	for kept := false; !kept && err == nil; w.step() {
		kept, err = s.Kept()
	}
	if errors.Is(err, ledger.ErrAbandoned) || w.oneIn(5) {
		w.seen["abandoned"]++
		return nil
	}
	return chunks
}

func TestACheckpointAndItsSupplementsLoadToTheSameLedger(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, *seeds, func(w *world) {
		w.pad()
		var disk [][]byte
		var checkpoint uint64
		for range 25 {
			for !w.oneIn(8) {
				w.step()
			}
			if w.oneIn(4) { // as for a leader
				save(w.t, w.Ledger)
			}
			whole, want := w.Ledger.Supplemented() == 0 || w.oneIn(10), w.Ledger.RecordBytes()
			begin := w.Ledger.Supplement
			if whole {
				begin = w.Ledger.Checkpoint
			}
			s := begin()
			chunks := w.store(s)
			if chunks == nil {
				continue
			}
			if whole {
				disk, checkpoint = nil, s.Position.Index
			}
			// The news of a supplement can come too late to count.
			if disk = append(disk, chunks...); whole || !w.oneIn(5) {
				s.Stored()
			}
			loaded, err := loadSupplemented(w.File, disk)
			if err != nil || loaded.Tip() != s.Position {
				w.t.Fatalf("loading up to batch %d: %v", s.Position.Index, err)
			}
			if got := loaded.RecordBytes(); !slices.Equal(got, want) {
				w.t.Fatalf("at batch %d the records are\n%.200q, and not\n%.200q", s.Position.Index, got, want)
			}
			loaded.LoadedFrom(checkpoint)
			w.compareState(loaded)
			w.replay(loaded)
			if err := loaded.Matches(w.Ledger); err != nil {
				w.t.Fatal(err)
			}
			if w.oneIn(3) {
				w.Ledger = loaded
			}
			w.seen[fmt.Sprint("whole ", whole)]++
		}
	}, "whole false", "abandoned", "undone", "lapsed", "spent")
}

func stored(t testing.TB, s *ledger.Snapshot) (chunks [][]byte) {
	t.Helper()
	chunks, err := drain(s, func() {})
	if err != nil {
		t.Fatal(err)
	}
	s.Abandon()
	s.Stored()
	return chunks
}

func TestASupplementHasOnlyWhatHasChanged(t *testing.T) {
	const size = 4000
	l := newLog(t)
	c := l.Worker(1)
	for op := range uint64(100) {
		stampRead(l, c, ledgertest.Acquire(op+1, lock.Exclusive, strconv.FormatUint(op, 10)), ledgertest.Commit(op+1, strings.Repeat("x", size)))
	}
	stampRead(l, c)
	checkpoint := stored(t, l.Ledger.Checkpoint())
	stampRead(l, c, ledgertest.Get(101, "1", "2", "3"), ledgertest.Acquire(102, lock.Exclusive, "4"), ledgertest.Commit(102, strings.Repeat("y", size)))
	stampRead(l, c)
	first := stored(t, l.Ledger.Supplement())
	stampRead(l, c)
	second := stored(t, l.Ledger.Supplement())
	if a, b := len(slices.Concat(first...)), len(slices.Concat(second...)); a < size || a > 2*size || b > size/2 {
		t.Errorf("one write and three reads take %d bytes, and nothing takes %d", a, b)
	}
	if _, err := loadSupplemented(l.File, slices.Concat(checkpoint, second)); err == nil {
		t.Error("a supplement loads without the one before")
	}
	if _, err := loadSupplemented(l.File, first); err == nil {
		t.Error("a supplement loads without its checkpoint")
	}
	if _, err := load(l.File, 0, slices.Concat(checkpoint, first)); err == nil {
		t.Error("a peer or a backup can bring a supplement")
	}
}
