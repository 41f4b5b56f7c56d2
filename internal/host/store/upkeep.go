package store

import (
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

const (
	// A replaced checkpoint goes once nobody has read it for readerPatience,
	// when more than maxReplaced have piled up behind endless readers, or when room is short.
	readerPatience = 30 * time.Second
	maxReplaced    = 2
)

// step does a bounded piece of upkeep, and reports whether to call it again.
type step func() (more bool, err error)

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *Store) work(woken chan struct{}, do step) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for s.drain(do) == nil {
		select {
		case <-woken:
		case <-tick.C:
		case <-s.closed:
		}
	}
}

func (s *Store) drain(do step) error {
	for {
		if err := s.failed(); err != nil {
			return err
		}
		if more, err := do(); err != nil || !more {
			return s.fail(err)
		}
	}
}

// simulateUpkeep stands in for the goroutines. As with them, a failure shows in
// the next call.
func (s *Store) simulateUpkeep() {
	if !s.simulated {
		return
	}
	if err := s.drain(s.tidy); err == nil {
		_ = s.drain(s.makeUpcoming)
	}
}

// pause leaves the disk to the log for a while.
func (s *Store) pause(d time.Duration) {
	if s.simulated || d <= 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-s.closed:
	}
}

// tidy saves one index, or gives up one thing that is no longer needed or, if room is short, one that the node can do without.
func (s *Store) tidy() (more bool, err error) { return s.tidyFor(0) }

func (s *Store) tidyFor(growth int64) (more bool, err error) {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	room, err := s.room()
	if err = errors.Join(err, s.failed()); err != nil {
		return false, err
	}
	room -= growth
	if dropped, err := s.trimChanges(min(core.ChangesKept, room)); dropped {
		return true, err
	}
	if g := s.dropSegment(room); g != nil {
		if g.lost { // its blocks are not fit for another use
			return true, s.removeLost(g.name(), g.indexName())
		}
		return true, errors.Join(s.retire(g.name(), g.salt, max(g.size, g.end)), s.removeIndex(g.indexName()))
	}
	if saved, err := s.indexOlder(room); saved || err != nil {
		return true, err
	}
	if s.dropCheckpoint(maxReplaced) {
		return true, nil
	}
	if e, ok := s.takeTrash(room); ok {
		return true, s.shrink(e, room < 0)
	}
	if room >= 0 || s.dropAside() || s.dropCheckpoint(0) {
		return room < 0, nil
	}
	return s.dropSupplements()
}

// dropSegment takes the oldest segment out of the log, if its time has come.
func (s *Store) dropSegment(room int64) *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.segments) == 0 {
		return nil
	}
	g, older := s.segments[0], s.segments[:s.firstNeeded()]
	if len(older) == 0 {
		return nil
	}
	var retained int64
	for _, old := range older {
		retained += max(old.size, old.end)
	}
	hasBatches := len(s.spans) > 0 && s.spans[0].segment == g
	if hasBatches && retained <= min(s.opts.RetainBytes, room) && s.now()-g.written < s.opts.Retention {
		return nil
	}
	for len(s.spans) > 0 && s.spans[0].segment == g {
		s.spans = s.spans[1:]
	}
	s.segments, g.dropped = s.segments[1:], true
	return g
}

// retire leaves a file for another use. It syncs each rename, so that a crash leaves no hole in the log.
func (s *Store) retire(old string, salt uint64, size int64) error {
	name := fileName(scratchPrefix, salt)
	if err := s.rename(old, name); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaveSegment(vfs.Entry{Name: name, Size: size})
	return nil
}

// dropCheckpoint drops a replaced checkpoint that nobody reads, or the oldest if there are more than keep.
func (s *Store) dropCheckpoint(keep int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	replaced := len(s.checkpoints) - 1
	for i := range replaced {
		if c := s.checkpoints[i]; c.supplements.users == 0 && (s.now() >= c.keepUntil || replaced > keep && i == 0) {
			s.checkpoints, c.dropped = slices.Delete(s.checkpoints, i, i+1), true
			s.leaveCheckpoint(c.entry())
			return true
		}
	}
	return false
}
