package store

import (
	"errors"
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
	if check(t, err); int64(d.bytes) > 5*w.opts.SegmentBytes {
		t.Errorf("it has read %d bytes, of %d segments", d.bytes, len(s.segments))
	}
	if first, _ := s.Bounds(); first != 1 {
		t.Errorf("the log begins with batch %d", first)
	}
	got, err := s.Read(450, 1<<30)
	if check(t, err); !equal(got, w.model.read(450, 1<<30)) || int64(d.bytes) > 16*w.opts.SegmentBytes {
		t.Errorf("it gives %d batches from 450, and has read %d bytes", len(got), d.bytes)
	}
	got, err = s.Read(1, 1<<30)
	if check(t, err); !equal(got, w.model.read(1, 1<<30)) {
		t.Errorf("it gives %d batches from 1", len(got))
	}
}

func TestDamageToOlderLogCostsOnlyThatLog(t *testing.T) {
	w := withOlderLog(t)
	bad := w.store.segments[10]
	w.disk.Flip(bad.name(), 8*3000)
	check(t, w.open())
	_, err := w.store.Read(1, 1)
	wantErr(t, err, core.ErrGone)
	wantErr(t, w.store.OlderLogError(), core.ErrDamaged)
	if first, _ := w.store.Bounds(); first != w.store.segments[11].after+1 {
		t.Errorf("the log begins with batch %d", first)
	}
	w.acknowledge(100)
	w.disk.Crash()
	if w.reopen(); w.store.segments[0].number != bad.number+1 {
		t.Error("the damaged segment is still there")
	}
}

// Writes, truncations, checkpoints and upkeep all come before the older log is first read.
func TestOlderLogIsRightWheneverItIsRead(t *testing.T) {
	t.Parallel()
	unread := 0
	for seed := range *seeds {
		w := newWorld(t, seed)
		w.opts.RetainBytes <<= 4
		w.reopen()
		for range 10 {
			for range w.rng.IntN(20) {
				w.must([]func() error{w.write, w.write, w.write, w.checkpoint}[w.rng.IntN(4)]())
				if len(w.maybe) > 0 {
					w.model, w.maybe = w.maybe[len(w.maybe)-1], nil
				}
			}
			unread += w.store.unread
			for first, from := uint64(0), w.model.last; from > first; from -= min(from, 1+w.rng.Uint64N(8)) {
				got, err := w.store.Read(from, 1<<30)
				if first, _ = w.store.Bounds(); !errors.Is(err, core.ErrGone) || from >= first {
					if w.must(err); !equal(got, w.model.read(from, 1<<30)) {
						t.Fatalf("seed %d: the wrong batches from %d", seed, from)
					}
				}
			}
			w.must(errors.Join(w.model.differs(w.store), w.store.OlderLogError()))
			w.disk.Crash()
			w.must(w.open())
		}
	}
	if unread == 0 {
		t.Fatal("cannot stage: no segment was left unread")
	}
}
