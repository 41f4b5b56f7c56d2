package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// metered counts the bytes that are read from a disk.
type metered struct {
	vfs.Dir
	bytes int
}

type meteredFile struct {
	vfs.File
	dir *metered
}

func (d *metered) Open(name string) (vfs.File, error) {
	f, err := d.Dir.Open(name)
	if err != nil {
		return nil, err
	}
	return meteredFile{f, d}, nil
}

func (f meteredFile) ReadAt(b []byte, offset int64) (int, error) {
	f.dir.bytes += len(b)
	return f.File.ReadAt(b, offset)
}

// withOlderLog returns a stopped world that has 500 batches in about 40 segments, and a checkpoint after batch 490.
func withOlderLog(t *testing.T) *world {
	t.Helper()
	w := newWorld(t, 1)
	w.opts = Options{SegmentBytes: 32 << 10}
	w.reopen()
	for range 500 {
		w.acknowledge(1500)
	}
	w.model.checkpoint, w.model.chunks = 490, [][]byte{{1}}
	commit(t, w.store, 490, w.model.chunks...)
	w.disk.Kill()
	return w
}

func TestAStartReadsOnlyTheLogThatItNeeds(t *testing.T) {
	w := withOlderLog(t)
	d := &metered{Dir: w.disk.Mount()}
	s, err := w.openOn(d)
	check(t, err)
	if segments := int64(d.bytes) / w.opts.SegmentBytes; segments > 5 {
		t.Errorf("it has read as much as %d segments, of %d", segments, len(s.segments))
	}
	d.bytes = 0
	if first, _ := s.Bounds(); first != 1 {
		t.Errorf("its log begins at batch %d", first)
	}
	if _, err = s.Read(1, 0); err != nil || int64(d.bytes) > w.opts.SegmentBytes {
		t.Errorf("reading the first batch takes %d bytes, and gives %v", d.bytes, err)
	}
	check(t, w.model.differs(s))
}

func TestALostOrGarbledIndexCostsOnlyTime(t *testing.T) {
	w := withOlderLog(t)
	intact, model, name := w.disk, w.model, w.store.segments[7].indexName()
	for _, spoil := range []func(){
		func() { check(t, w.disk.Mount().Remove(name)) },
		func() { w.disk.Flip(name, 8*(fileHeaderSize+recordHeaderSize)) },
		func() { w.disk.Crash() },
	} {
		w.disk, w.model = intact.Clone(), model
		spoil()
		w.reopen()
		w.acknowledge(1500) // which saves it again
		w.disk.Kill()
		d := &metered{Dir: w.disk.Mount()}
		s, err := w.openOn(d)
		if check(t, err); int64(d.bytes) > 5*w.opts.SegmentBytes {
			t.Errorf("the start after the next reads %d bytes", d.bytes)
		}
		check(t, w.model.differs(s))
	}
}

// spoilers damage a segment in each way, at the span p.
var spoilers = map[string]func(w *world, p span){
	"a record":   func(w *world, p span) { w.disk.Flip(p.segment.name(), 8*(p.from+recordHeaderSize)) },
	"its header": func(w *world, p span) { w.disk.Flip(p.segment.name(), 8*20) },
	"the file":   func(w *world, p span) { w.must(w.disk.Mount().Remove(p.segment.name())) },
}

func TestDamageToOlderLogCostsOnlyThatLog(t *testing.T) {
	w := withOlderLog(t)
	intact, model, spans := w.disk, w.model, slices.Clone(w.store.spans)
	needed := w.store.find(491)
	for what, spoil := range spoilers {
		for _, when := range []string{"running", "stopped", "stopped without indexes"} {
			for _, i := range []int{1, 7, needed - 1} {
				if when == "running" && what == "its header" { // which no read looks at
					continue
				}
				t.Logf("%s of segment %d, while %s", what, i, when)
				w.disk, w.model = intact.Clone(), model
				warnings := 0
				w.opts.LostOlder = func(error) { warnings++ }
				switch when {
				case "running":
					check(t, w.open())
				case "stopped without indexes":
					check(t, w.disk.Mount().Remove(spans[0].segment.indexName()))
				}
				if spoil(w, spans[i]); when != "running" {
					check(t, w.open())
				}
				_, err := w.store.Read(1, 1<<30)
				wantErr(t, err, core.ErrGone)
				for range 2 {
					if first, _ := w.store.Bounds(); first != spans[i+1].first || warnings != 1 {
						t.Fatalf("the log begins at batch %d after %d warnings, want %d after one", first, warnings, spans[i+1].first)
					}
					check(t, w.model.differs(w.store))
					w.acknowledge(100)
					w.disk.Crash()
					w.reopen()
				}
			}
		}
	}
}

func TestDamageToNeededLogIsNeverPassedOver(t *testing.T) {
	w := withOlderLog(t)
	w.reopen()
	for range 40 {
		w.acknowledge(1500)
	}
	w.disk.Kill()
	intact, spans := w.disk, slices.Clone(w.store.spans)
	for _, p := range spans[w.store.find(491) : len(spans)-1] {
		for what, spoil := range spoilers {
			w.disk = intact.Clone()
			check(t, w.open())
			spoil(w, spans[3])
			spoil(w, p)
			if _, err := w.store.Read(p.first, 0); what != "its header" && (err == nil || errors.Is(err, core.ErrGone)) {
				t.Errorf("with damage to %s of %s, a read gives %v", what, p.segment.name(), err)
			}
			w.disk.Kill()
			wantErr(t, w.open(), core.ErrDamaged)
		}
	}
}

// The refill's checkpoint is of the last indexed batch, so the numbers alone do not show that the log was emptied.
func TestNoIndexBringsBackLogFromBeforeARefill(t *testing.T) {
	w := withOlderLog(t)
	w.reopen()
	at := w.store.spans[w.store.find(491)].segment
	last := w.store.spans[slices.IndexFunc(w.store.spans, func(p span) bool { return p.segment == at })].first - 1
	c, err := w.store.NewCheckpoint(last)
	check(t, err)
	check(t, c.Write([]byte{1}))
	w.store.simulated = false // so that no upkeep drops the segments before the kill
	check(t, c.Install())
	w.disk.Kill()
	check(t, w.open())
	if first, _ := w.store.Bounds(); first != last+1 {
		t.Errorf("after a refill at batch %d its log begins at batch %d", last, first)
	}
}
