package store

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/trace"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// checkpointRate caps the bytes a second of a checkpoint, which competes with the log for the disk.
const checkpointRate = 768 << 20

// appender writes on in a checkpoint's file.
type appender struct {
	store    *Store
	file     vfs.File
	buf      []byte        // not yet written
	written  int64         // the offset of buf
	room     int64         // the file's size, which may be from an earlier use
	nextStep time.Duration // when the rate allows the next write
	hurried  bool
}

// step is how much it writes before it waits for the disk. Where each wait is long, only long steps are fast.
func (w *appender) step() int {
	if w.hurried {
		return 8 * stepBytes
	}
	return stepBytes
}

func (w *appender) flushSteps() error { return w.flush(len(w.buf) / w.step() * w.step()) }

// flush sends n bytes to the disk in small steps. Left to the kernel they would
// go in one burst, with every sync of a log waiting behind it.
func (w *appender) flush(n int) error {
	s := w.store
	for piece := range slices.Chunk(w.buf[:n], w.step()) {
		size := int64(len(piece))
		if now := s.now(); !w.hurried {
			s.pause(w.nextStep - now)
			w.nextStep = max(w.nextStep, now) + time.Duration(size*int64(time.Second)/checkpointRate)
		}
		if err := s.makeRoom(max(w.written+size-w.room, 0)); err != nil {
			return err
		}
		if _, err := w.file.WriteAt(piece, w.written); err != nil {
			return s.fail(err)
		}
		if err := w.file.Flush(w.written, size); err != nil {
			return s.fail(err)
		}
		trace.Note(trace.Saved, size)
		w.written += size
		w.room = max(w.room, w.written)
	}
	w.buf = slices.Delete(w.buf, 0, n)
	return nil
}

func (w *appender) sync() error {
	if err := w.flush(len(w.buf)); err != nil {
		return err
	}
	return w.store.fail(w.file.Sync())
}

// shed frees what is left of the file's earlier use, if the disk is short of room.
func (w *appender) shed() error {
	if w.room == w.written {
		return nil
	}
	if room, err := w.store.room(); err != nil || room >= 0 {
		return w.store.fail(err)
	}
	w.room = w.written
	return w.store.fail(w.file.Truncate(w.written))
}
