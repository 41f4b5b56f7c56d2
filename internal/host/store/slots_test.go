package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/memfs"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

const sectorSize = 512

// slotted returns a world whose segment has slots and up to three writes after them,
// and the file end as it was last synced.
func slotted(t *testing.T, seed uint64) (w *world, syncedEnd []byte) {
	t.Helper()
	w = newWorld(t, seed)
	w.opts = Options{SegmentBytes: 32 << 10}
	w.reopen()
	for w.store.current().slots.size == 0 {
		w.acknowledge(500 + w.rng.IntN(3000))
	}
	for range seed % 4 {
		w.acknowledge(100 + w.rng.IntN(1500))
	}
	return w, w.disk.Synced(endFile)
}

func (w *world) acknowledge(recordBytes int) {
	w.t.Helper()
	w.must(w.writeBatches(1, recordBytes))
	w.model, w.maybe = w.maybe[0], nil
}

func (w *world) content(name string) []byte {
	b, err := readAt(named{w.disk.Mount(), name}, make([]byte, 64<<10), 0)
	w.must(err)
	return b
}

func (w *world) overwrite(name string, b []byte, offset int64) {
	w.edit(name, func(f vfs.File) error {
		_, err := f.WriteAt(b, offset)
		return errors.Join(err, f.Sync())
	})
}

// cuts visits every disk that a power cut can leave during one more write: each subset of the
// changed sectors, with the oldest file end that is possible.
func (w *world) cuts(syncedEnd []byte, recordBytes int, visit func(name string)) {
	name, before := w.store.current().name(), w.disk.Clone()
	old := w.content(name)
	w.must(w.writeBatches(1, recordBytes))
	written := w.content(name)
	var changed []int
	for at := 0; at < len(old); at += sectorSize {
		if !bytes.Equal(old[at:at+sectorSize], written[at:at+sectorSize]) {
			changed = append(changed, at)
		}
	}
	acknowledged, maybe := w.model, w.maybe
	for kept := range 1 << len(changed) {
		w.disk, w.model, w.maybe = before.Clone(), acknowledged, maybe
		w.overwrite(endFile, syncedEnd, 0)
		for i, at := range changed {
			if kept>>i&1 == 1 {
				w.overwrite(name, written[at:at+sectorSize], int64(at))
			}
		}
		visit(name)
	}
}

// noticedOrHarmless opens the disk, and reports whether it was found damaged. If not, it must have every acknowledged write.
func (w *world) noticedOrHarmless(what string) (noticed bool) {
	w.t.Helper()
	err := w.open()
	if errors.Is(err, core.ErrDamaged) {
		return true
	}
	w.must(err)
	if !slices.ContainsFunc(append([]model{w.model}, w.maybe...), func(m model) bool { return m.differs(w.store) == nil }) {
		w.must(fmt.Errorf("%s goes unnoticed: %w", what, w.model.differs(w.store)))
	}
	return false
}

// damages visits the disk with each sector of a segment zeroed, each block garbled, and all from each sector on zeroed or cut off.
func (w *world) damages(name string, end int64, visit func(what string)) {
	intact, size := w.disk, int64(len(w.content(name)))
	used := min(roundUp(end+sectorSize), size) // with the blank that follows the log
	try := func(what string, at int64, damage func()) {
		w.disk = intact.Clone()
		damage()
		visit(fmt.Sprintf("%s at %d", what, at))
	}
	for at := int64(0); at < used; at += sectorSize {
		try("a zeroed sector", at, func() { w.overwrite(name, zeros[:sectorSize], at) })
		try("a zeroed rest", at, func() { w.overwrite(name, zeros[:size-at], at) })
		try("a cut", at, func() { w.edit(name, func(f vfs.File) error { return errors.Join(f.Truncate(at), f.Sync()) }) })
		if at%blockSize == 0 {
			try("a garbled block", at, func() { w.overwrite(name, ones, at) })
		}
	}
}

// The power fails during a write, and again at each step of the start that follows.
func TestEveryPowerCutOfAWriteOpens(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range *seeds / 25 {
		w, syncedEnd := slotted(t, seed)
		w.cuts(syncedEnd, 600+w.rng.IntN(500), func(string) {
			cut, acknowledged, maybe := w.disk, w.model, w.maybe
			for steps, down := 0, true; down; steps++ {
				w.disk, w.model, w.maybe = cut.Clone(), acknowledged, maybe
				w.disk.DownAfter(steps)
				err := w.open()
				w.mustBeInjected(err)
				down = err != nil
				w.disk.Crash()
				w.reopen()
				w.acknowledge(700)
				w.disk.Crash()
				w.reopen()
			}
		})
	}
}

func TestNoSingleDamageAfterAPowerCutLosesAWrite(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 25 {
		w, syncedEnd := slotted(t, seed)
		g := w.store.current()
		w.cuts(syncedEnd, 100+w.rng.IntN(400), func(name string) {
			w.damages(name, g.end, func(what string) { w.noticedOrHarmless(what) })
		})
	}
}

// A repair must reach the disk, or a later read would meet the damage.
func TestDamagedLastWriteIsRepaired(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		w, syncedEnd := slotted(t, 4*seed+1+seed%3)
		g := w.store.current()
		from := g.end
		w.acknowledge(3000)
		intact, want := w.disk, w.content(g.name())[from:g.end]
		for at := from; at < g.end; at += 97 {
			w.disk = intact.Clone()
			w.overwrite(endFile, syncedEnd, 0)
			w.disk.Flip(g.name(), 8*at)
			w.reopen()
			w.disk.Crash()
			if !bytes.Equal(w.content(g.name())[from:g.end], want) {
				t.Fatalf("seed %d: byte %d is still bad on the disk", seed, at)
			}
		}
	}
}

func TestLossOfBothSlotsAndTheTailIsNoticed(t *testing.T) {
	w, syncedEnd := slotted(t, 1)
	g := w.store.current()
	from := g.end
	w.acknowledge(300)
	w.acknowledge(300)
	w.overwrite(endFile, syncedEnd, 0)
	for _, at := range []int64{g.slots.at[0], g.slots.at[1], from} {
		w.overwrite(g.name(), zeros[:blockSize], at)
	}
	wantErr(t, w.open(), core.ErrDamaged)
}

func TestDamageToBothCopiesIsNoticed(t *testing.T) {
	for seed := range uint64(20) {
		for _, stop := range []func(*memfs.Disk){(*memfs.Disk).Kill, (*memfs.Disk).Crash} {
			w, _ := slotted(t, 4*seed+2+seed%2)
			g := w.store.current()
			stop(w.disk)
			w.disk.Flip(g.name(), 8*(g.end-1))
			w.disk.Flip(g.name(), 8*g.slots.at[0])
			wantErr(t, w.open(), core.ErrDamaged)
		}
	}
}

// Random calls, faults and starts, with segments that have slots, and then one damage.
func TestDamageAfterRandomFaults(t *testing.T) {
	t.Parallel()
	var noticed, harmless int
	for seed := range *seeds {
		w := newWorld(t, seed)
		w.opts.SegmentBytes = 32 << 10 << w.rng.IntN(3)
		w.reopen()
		for range 10 {
			w.plantFault()
			w.run(30)
			name := w.store.current().name()
			w.stop()
			sound := w.disk
			w.disk = sound.Clone()
			w.overwrite(name, ones, w.rng.Int64N(w.store.current().end)/blockSize*blockSize)
			if w.noticedOrHarmless("a garbled block") {
				noticed++
			} else {
				harmless++
			}
			w.disk = sound
			w.reopen()
		}
	}
	if noticed == 0 || harmless == 0 {
		t.Fatalf("%d damages noticed and %d harmless, want some of each", noticed, harmless)
	}
}

func TestFilesOfVersion2AreRead(t *testing.T) {
	w := newWorld(t, 1)
	w.opts = Options{SegmentBytes: 8 << 10} // too small for slots
	w.reopen()
	w.run(40)
	w.disk.Kill()
	files, err := w.disk.Mount().List()
	w.must(err)
	for _, e := range files {
		if h, err := readFileHeader(e.Name, named{w.disk.Mount(), e.Name}); err == nil {
			w.overwrite(e.Name, h.encodeAs(2), 0)
		}
	}
	w.opts.SegmentBytes = 64 << 10
	w.reopen()
	w.run(40)
	w.disk.Crash()
	w.reopen()
}

// A program of version 2 would take a later version in the file end for damage, and set the store aside.
func TestAStartLeavesAStoreOfVersion2ForAnEarlierProgram(t *testing.T) {
	w := newWorld(t, 1)
	w.opts = Options{SegmentBytes: 8 << 10}
	w.reopen()
	w.run(5)
	w.disk.Kill()
	w.reopen()
	header, err := readAt(named{w.disk.Mount(), endFile}, make([]byte, fileHeaderSize), 0)
	if w.must(err); le.Uint32(header[len(magic):]) != 2 {
		t.Errorf("the file end has version %d", le.Uint32(header[len(magic):]))
	}
}
