package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives up the locks that the log has called Forfeited, since a narrower certificate of the key does not allow them.

// forfeit is such a lock, until it is closed.
type forfeit struct {
	number    uint64
	under     cluster.Rights // which allowed it
	releaseAt time.Duration  // zero until the turn in which its holder is told has ended
}

// forfeit tells the holder. That may be another process, which counts on its lease whatever it is told, so the release waits.
func (s *Session) forfeit(r *Request) {
	if !r.granted && !r.recalled {
		s.Withdraw(r, s.whyRefused(r, wire.Forbidden))
		return
	}
	if r.promised = true; r.Rounds != nil {
		r.Rounds.promised = s.trustUntil + s.margin()
	}
	r.abandon(ErrLost)
}

// releaseForfeits releases those that nobody counts on any more. The lease's steps come often enough for that.
func (s *Session) releaseForfeits() {
	s.forfeits = slices.DeleteFunc(s.forfeits, func(f forfeit) bool { return s.requests.Get(f.number) == nil })
	for i, f := range s.forfeits {
		if r := s.requests.Get(f.number); r.promised && f.releaseAt == 0 {
			s.forfeits[i].releaseAt = s.trustUntil + s.margin()
		} else if r.promised && s.now >= f.releaseAt {
			r.promised = false
			s.drop(r)
		}
	}
}

// forfeitOutside reports whether a lock is still open under an earlier credential that some rights do not cover.
func (s *Session) forfeitOutside(rights cluster.Rights) bool {
	return slices.ContainsFunc(s.forfeits, func(f forfeit) bool { return s.requests.Get(f.number) != nil && !rights.Covers(f.under) })
}
