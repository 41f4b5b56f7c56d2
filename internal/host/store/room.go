package store

import "sync"

// A store needs its newest checkpoint, the one being written, and the log since. All else that
// it keeps gives way, in this order: pages of changes, older log, files that wait for reuse, data that was set
// aside, replaced checkpoints that are still being read, and supplements.

// room is how much may be kept that the node could do without: no more than the
// disk has free, beyond the next two segments. So as other files grow, that gives way.
func (s *Store) room() (int64, error) {
	free, err := s.dir.Free()
	return free - 2*s.opts.SegmentBytes, err
}

// makeRoom comes before a file grows, so that no writer outruns tidy.
func (s *Store) makeRoom(growth int64) error {
	return s.drain(func() (bool, error) {
		if room, err := s.room(); err != nil || room >= growth {
			return false, err
		}
		s.opts.Neighbours.wake()
		return s.tidyFor(growth)
	})
}

// fits makes room for a file to grow, and reports whether that leaves the log some for its next writes.
func (s *Store) fits(growth int64) (bool, error) {
	if growth <= 0 {
		return true, nil
	}
	if err := s.makeRoom(max(growth-s.opts.SegmentBytes, 0)); err != nil { // which frees two segments more
		return false, err
	}
	free, err := s.dir.Free()
	return free-growth >= s.opts.SegmentBytes/8, s.fail(err)
}

// LogBytes implements core.Store.
func (s *Store) LogBytes() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.segments[s.firstNeeded():] {
		bytes += g.end
	}
	return bytes
}

// firstNeeded is the place of the oldest segment that a start needs. The caller holds s.mu.
func (s *Store) firstNeeded() int {
	if i := s.find(s.checkpoint.number + 1); i < len(s.spans) {
		return int(s.spans[i].segment.number - s.segments[0].number)
	}
	return len(s.segments) - 1
}

// Neighbours are stores that may share a disk. One that is short of room has the others look at theirs.
// It does not wait for them, since theirs may be another disk, and hung.
type Neighbours struct {
	mu    sync.Mutex
	tidys []chan struct{}
}

func (n *Neighbours) join(wakeTidy chan struct{}) {
	if n != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.tidys = append(n.tidys, wakeTidy)
	}
}

func (n *Neighbours) wake() {
	if n != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, c := range n.tidys {
			wake(c)
		}
	}
}
