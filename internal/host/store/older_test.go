package store

import (
	"testing"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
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
	segments := int64(d.bytes) / w.opts.SegmentBytes
	if segments > 2*int64(len(s.segments)) {
		t.Errorf("it has read as much as %d segments, of %d", segments, len(s.segments))
	}
	knownbug.Shows(t, "start-reads-all-older-log", segments > 5, "a start reads all the log from before its checkpoint")
}
