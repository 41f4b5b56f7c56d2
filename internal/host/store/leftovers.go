package store

import (
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// Freeing blocks holds up every sync on the disk, so large files shrink bit by
// bit. That is still faster than checkpoints are written.
const (
	shrinkBytes = 1 << 20
	shrinkPause = 10 * time.Millisecond
)

// leftovers are the files that the store no longer needs. Those of a fitting
// size wait to be written over, so that a steady load neither allocates nor
// frees blocks. They add nothing to the peak: a file is created only when none waits.
type leftovers struct {
	oldSegments, oldCheckpoints []leftover // oldest first
	trash                       []vfs.Entry
}

type leftover struct {
	vfs.Entry
	since time.Duration
}

// leaveSegment needs s.mu, as does leaveCheckpoint.
func (s *Store) leaveSegment(e vfs.Entry) {
	s.leave(&s.oldSegments, e, e.Size >= s.opts.SegmentBytes && e.Size < 2*s.opts.SegmentBytes)
}

func (s *Store) leaveCheckpoint(e vfs.Entry) {
	s.leave(&s.oldCheckpoints, e, len(s.oldCheckpoints) == 0 && e.Size < 3*s.checkpoint.size)
}

func (s *Store) leave(waiting *[]leftover, e vfs.Entry, fits bool) {
	if fits {
		*waiting = append(*waiting, leftover{e, s.now()})
		return
	}
	s.trash = append(s.trash, e)
	wake(s.wakeTidy)
}

// newFile gives name to a waiting file, or else to an empty one.
func (s *Store) newFile(waiting *[]leftover, name string) (f vfs.File, size int64, err error) {
	var old leftover
	s.mu.Lock()
	if n := len(*waiting); n > 0 {
		old, *waiting = (*waiting)[n-1], (*waiting)[:n-1]
	}
	err = s.failure
	s.mu.Unlock()

	switch {
	case err != nil:
	case old.Name == "":
		f, err = s.dir.Create(name)
	default:
		if err = s.dir.Rename(old.Name, name); err == nil {
			f, err = s.dir.Open(name)
		}
	}
	return f, old.Size, err
}

// takeTrash also takes a file that has waited in vain, or that has no room to wait in.
func (s *Store) takeTrash(room int64) (e vfs.Entry, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil { // the log may name a checkpoint whose Commit failed
		return e, false
	}
	if len(s.trash) > 0 {
		e, s.trash = s.trash[0], s.trash[1:]
		return e, true
	}
	for _, w := range slices.Concat(s.oldSegments, s.oldCheckpoints) {
		room -= w.Size
	}
	for _, waiting := range []*[]leftover{&s.oldSegments, &s.oldCheckpoints} {
		if w := *waiting; len(w) > 0 && (room < 0 || s.now()-w[0].since >= s.opts.Retention) {
			*waiting = w[1:]
			return w[0].Entry, true
		}
	}
	return e, false
}

// shrink frees the end of a file, and leaves the rest in the trash.
func (s *Store) shrink(e vfs.Entry, urgent bool) error {
	if !urgent {
		defer s.pause(shrinkPause * time.Duration(min(e.Size, shrinkBytes)) / shrinkBytes)
	}
	if e.Size <= shrinkBytes {
		return s.dir.Remove(e.Name)
	}
	f, err := s.dir.Open(e.Name)
	if err != nil {
		return err
	}
	e.Size -= shrinkBytes
	s.mu.Lock()
	s.trash = append(s.trash, e)
	s.mu.Unlock()
	return errors.Join(f.Truncate(e.Size), f.Close())
}
