package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// This file gives up damaged log from before the checkpoint. The log has no gaps, so all before the damage goes too.
// That leaves what upkeep would have left in time, and readers ask another node.

// giveUpOlder takes the batches of g and of the segments before it out of the log, unless the node needs g. Upkeep then drops the files.
func (s *Store) giveUpOlder(g *segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g.dropped {
		return true
	}
	if !slices.Contains(s.segments[:s.firstNeeded()], g) {
		return false
	}
	for len(s.spans) > 0 && s.spans[0].segment.number <= g.number {
		s.spans = s.spans[1:]
	}
	g.lost = true
	wake(s.wakeTidy)
	return true
}

// lostLog is the segments that a start has passed over.
type lostLog struct {
	files []string
	cause error
}

// replayPastDamage replays the log. If that is damaged, it takes the segments after the last damage,
// provided that they have every batch since the checkpoint. The first of them restates all else.
func (s *Store) replayPastDamage(segments, indexes []vfs.Entry) (*replay, error) {
	older := indexed(s.dir, segments, indexes)
	var cause error
	for from := len(older.segments); ; {
		s.state = state{}
		log := &replay{state: &s.state, dir: s.dir}
		err := log.run(segments[from:], s.readsAhead())
		if err == nil && cause == nil {
			if cause = log.attach(older); cause == nil {
				return log, nil
			}
		}
		switch {
		case errors.Is(err, core.ErrDamaged):
			cause = cmp.Or(cause, err)
			from += max(log.passed, 1) // a sound segment fails too, if it does not go on from the one before
		case err != nil:
			return nil, err
		case len(s.segments) == 0 || s.first() > s.checkpoint.number+1:
			return nil, cause
		default:
			log.lost.cause = cause
			for _, e := range segments[:from] {
				log.lost.files = append(log.lost.files, e.Name)
			}
			return log, nil
		}
	}
}

// removeLost deletes files that may be missing already. If a crash leaves some, the next start gives them up again.
func (s *Store) removeLost(names ...string) error {
	for _, name := range names {
		if err := s.dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.dir.Sync()
}
