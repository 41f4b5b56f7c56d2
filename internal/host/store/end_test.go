package store

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

func (w *world) edit(name string, change func(vfs.File) error) {
	w.t.Helper()
	f, err := w.disk.Mount().Open(name)
	w.must(err)
	w.must(errors.Join(change(f), f.Close()))
}

// The power fails first, so only what was synced can show the damage.
func TestDamagedTailIsNeverTakenForATornOne(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 4 {
		w := newWorld(t, seed)
		w.reopen()
		w.run(1 + w.rng.IntN(30))
		if seed%2 == 0 { // a Write that only a start has synced counts as well
			w.disk.DownAfter(1)
			w.mustBeInjected(w.writeBatches(2, 700))
			w.disk.Kill()
			w.reopen()
		}
		g := w.store.current()
		w.disk.Crash()
		intact := w.disk
		try := func(what string, damage func()) {
			w.disk = intact.Clone()
			damage()
			if err := w.open(); err == nil {
				err = w.model.differs(w.store)
				if err != nil {
					w.must(fmt.Errorf("%s goes unnoticed: %w", what, err))
				}
			} else if !errors.Is(err, core.ErrDamaged) {
				w.must(err)
			}
		}
		for at := int64(0); at < g.end; at += 512 {
			try("a zeroed sector", func() {
				w.edit(g.name(), func(f vfs.File) error { _, err := f.WriteAt(make([]byte, 512), at); return err })
			})
			try("a short segment", func() { w.edit(g.name(), func(f vfs.File) error { return f.Truncate(at) }) })
		}
		for _, e := range []string{g.name(), fileName(segmentPrefix, g.number+1)} {
			try("the loss of the last segments", func() {
				_ = w.disk.Mount().Remove(g.name())
				_ = w.disk.Mount().Remove(e)
			})
		}
	}
}

func TestLossOfTheEndFileHidesNoLostWrite(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		w.reopen()
		for range 1 + seed {
			w.acknowledge(700)
		}
		g := w.store.current()
		from := g.end
		w.acknowledge(700)
		last := w.store.current()
		w.disk.Crash()
		w.must(w.disk.Mount().Remove(endFile))
		if last == g {
			w.edit(g.name(), func(f vfs.File) error { return f.Truncate(from) })
		} else {
			w.must(w.disk.Mount().Remove(last.name()))
		}
		if err := w.open(); !errors.Is(err, core.ErrDamaged) {
			w.must(err)
			w.must(w.model.differs(w.store))
		}
	}
}

func TestStoreWithoutAnEndFileGetsOne(t *testing.T) {
	w := newWorld(t, 1)
	w.reopen()
	w.run(30)
	w.must(w.disk.Mount().Remove(endFile))
	w.disk.Kill()
	files, err := w.disk.Mount().List()
	w.must(err)
	for _, e := range withPrefix(files, segmentPrefix) {
		h, err := decodeFileHeader(e.Name, w.content(e.Name))
		w.must(err)
		w.overwrite(e.Name, h.encodeAs(oldestVersion), 0)
	}
	w.reopen()
	g := w.store.current()
	w.disk.Crash()
	w.edit(g.name(), func(f vfs.File) error { return f.Truncate(g.end - 1) })
	wantErr(t, w.open(), core.ErrDamaged)
}

// A commit is cut short at each step, by a kill or a failed sync. Then the power fails at each step of a start that is short of room.
func TestStartDeletesNothingOnTheWordOfAnUnsyncedRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for first := range 8 {
			for second, cut := 0, true; cut; second++ {
				w := newWorld(t, seed*1000+uint64(second))
				w.opts = Options{SegmentBytes: 8 << 10}
				w.must(w.open())
				appendBatches(t, w.store, 5, 1000)
				commit(t, w.store, 1, []byte("old"))
				appendBatches(t, w.store, 25, 1000)
				c, err := w.store.NewCheckpoint(30)
				w.must(err)
				w.disk.SetCapacity(used(t, w.store) + 4<<10)
				if seed%2 == 0 {
					w.disk.DownAfter(first)
				} else {
					w.disk.FailSyncAfter(first)
				}
				w.mustBeInjected(c.Commit())
				w.disk.Kill()
				w.disk.DownAfter(second)
				err = w.open()
				w.mustBeInjected(err)
				cut = err != nil && second < 100
				w.disk.Crash()
				w.disk.SetCapacity(math.MaxInt64)
				w.must(w.open())
				if _, last := w.store.Bounds(); last != 30 {
					t.Fatalf("the log ends at batch %d", last)
				}
			}
		}
	}
}
