package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// The disk holds two checkpoints, a log and little more.
const tightSegment, tightState, tightDisk = 16 << 10, 100 << 10, 340 << 10

// churn writes log and a checkpoint, which somebody then reads.
func churn(t *testing.T, s *Store, rounds int) {
	t.Helper()
	for range rounds {
		appendBatches(t, s, 20, 2048)
		_, last := s.Bounds()
		commit(t, s, last, batch(last, tightState))
		_, _, err := s.ReadChunk(last, 0)
		check(t, err)
	}
}

func TestReadersCheckpointsGiveWay(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: tightSegment})
	w.disk.SetCapacity(tightDisk)
	churn(t, s, 10)
	if len(s.checkpoints) != 2 {
		t.Errorf("%d checkpoints are kept, where two fit", len(s.checkpoints))
	}
}

func TestDataThatWasSetAsideGivesWay(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: tightSegment})
	w.disk.SetCapacity(tightDisk)
	churn(t, s, 2)
	w.disk.Kill()
	check(t, SetAsideIn(w.disk.Mount(), asidePrefix))
	aside := len(w.disk.Mount().ListSubdirs(asidePrefix))
	w.disk.SetCapacity(2 * tightDisk)
	check(t, w.open())
	if used, free, _ := w.store.Usage(); len(w.disk.Mount().ListSubdirs(asidePrefix)) != aside || used+free != 2*tightDisk {
		t.Fatalf("with room to spare, it is deleted or not counted: %d bytes used, %d free", used, free)
	}
	w.disk.SetCapacity(tightDisk)
	churn(t, w.store, 10)
}

func TestAsideFilesGoOldestFirst(t *testing.T) {
	dir, _ := filled(t)
	check(t, SetAside(dir))
	s := open(t, dir, Options{})
	files := s.dir.ListSubdirs(asidePrefix)
	oldest := filepath.Join(dir, files[len(files)-1].Name)
	check(t, os.Chtimes(oldest, time.Time{}, time.Unix(1, 0)))
	s.dropAside()
	if _, err := os.Stat(oldest); err == nil || len(s.dir.ListSubdirs(asidePrefix)) != len(files)-1 {
		t.Fatal("another file was deleted")
	}
}

// watched counts open files, and cannot read those whose names start with bad.
type watched struct {
	vfs.Dir
	open int
	bad  string
}

type watchedFile struct {
	vfs.File
	dir *watched
	bad bool
}

func (d *watched) file(f vfs.File, err error, bad bool) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.open++
	return watchedFile{f, d, bad}, nil
}

func (d *watched) Create(name string) (vfs.File, error) {
	f, err := d.Dir.Create(name)
	return d.file(f, err, false)
}

func (d *watched) Open(name string) (vfs.File, error) {
	f, err := d.Dir.Open(name)
	return d.file(f, err, d.bad != "" && strings.HasPrefix(name, d.bad))
}

func (f watchedFile) Close() error {
	f.dir.open--
	return f.File.Close()
}

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.bad {
		return 0, fmt.Errorf("%w: input/output error", core.ErrDamaged)
	}
	return f.File.ReadAt(b, offset)
}

func (w *world) openOn(d vfs.Dir) (*Store, error) {
	return Simulate(Machine{Dir: d, Now: func() time.Duration { return w.now }, Rand: w.rng.Uint64}, w.opts)
}

func TestOpenFilesDoNotGrowWithTheLog(t *testing.T) {
	w := newWorld(t, 1)
	w.opts = Options{SegmentBytes: 8 << 10}
	for range 2 {
		d := &watched{Dir: w.disk.Mount()}
		s, err := w.openOn(d)
		check(t, err)
		churn(t, s, 5)
		_, err = s.Read(1, 1<<30)
		if check(t, err); d.open > 3 || len(s.segments) < 20 {
			t.Fatalf("%d files are open for %d segments", d.open, len(s.segments))
		}
		if check(t, s.Close()); d.open != 0 {
			t.Fatalf("%d files stay open", d.open)
		}
	}
}

func TestUnreadableFileCostsARefillAtMost(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: tightSegment, Machine: "oslo"})
	churn(t, s, 2)
	check(t, errors.Join(s.SaveEvidence([]byte("proof")), s.SetMarker([]byte("run"))))
	intact := w.disk
	files, err := intact.Mount().List()
	check(t, err)
	for _, e := range files {
		w.disk = intact.Clone()
		d := &watched{Dir: w.disk.Mount(), bad: e.Name}
		_, err := w.openOn(d)
		if errors.Is(err, core.ErrDamaged) {
			d.Dir = w.disk.Mount()
			check(t, SetAsideIn(d, asidePrefix))
			_, err = w.openOn(d)
		}
		if err != nil {
			t.Errorf("%s: %v", e.Name, err)
		}
	}
}

func TestGarbledVersionIsDamage(t *testing.T) {
	for _, prefix := range []string{segmentPrefix, checkpointPrefix, evidencePrefix, endFile} {
		for _, fill := range []byte{0, 1, 0x5a, 0xff} {
			dir, _ := filled(t)
			edit(t, dir, prefix, func(b []byte) {
				for i := len(magic); i < fileHeaderSize; i++ {
					b[i] = fill
				}
			})
			_, err := Open(dir, Options{})
			wantErr(t, err, core.ErrDamaged)
			check(t, SetAside(dir))
			open(t, dir, Options{})
		}
	}
}

func TestACheckpointThatDoesNotFitLeavesTheStoreWorking(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: tightSegment})
	w.disk.SetCapacity(tightDisk)
	churn(t, s, 1)
	c, err := s.NewCheckpoint(20)
	for err == nil {
		err = c.Write(noise(1, 1000))
	}
	wantErr(t, err, core.ErrNoRoom)
	c.Abort()
	churn(t, s, 3)
}

func TestAStoreStartsOnADiskWithNoRoomForAnotherSegment(t *testing.T) {
	w, s := simulated(t, Options{SegmentBytes: 64 << 10})
	appendBatches(t, s, 100, 2048)
	s = w.restart()
	w.disk.SetCapacity(used(t, s) + 40<<10)
	appendBatches(t, s, 12, 2048)
}
