package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps requests out of a session that the ledger may not have. A refusal does not show that a frame
// has not run, nor that it never will. So such a session knocks with an empty frame, and its requests wait for the answer.

type opening struct {
	tight    bool // a witness has said that the key is short of sessions
	guest    bool
	lastPart time.Duration
}

// unsure reports whether the session may find no room, or may have been forgotten.
func (s *Session) unsure() bool {
	if s.knocking() {
		return true
	}
	if s.stamp.Frame == 0 {
		return s.tight
	}
	return s.guest && s.requests.Len() == 0 && s.now-s.lastPart > freshFor
}

// noteRoom is given each witness's Lead, and reports whether a refusal in it is to be heeded.
// Room comes back by the second, so a session that has sent requests must wait for it. A knock has until it is overdue.
func (s *Session) noteRoom(m *wire.Lead) bool {
	s.tight = s.tight || m.Crowded && s.number == 0
	return !m.Crowded || s.lastOp == 0 && s.stamp.Frame == 0 && s.relays.overdue > 0
}

// knock has the witnesses offer the frame that requests wait behind, and answer it, or the leader could delay a write for free.
func (s *Session) knock() {
	if len(s.frames) == 0 || s.outbox.empty() || !s.unsure() {
		return
	}
	number := s.frames[0].Number
	for i := range s.relays.witnesses {
		if w := &s.relays.witnesses[i]; w.up && w.relayed < number {
			m := s.relayOf(0, number)
			m.Overdue, w.relayed = true, number
			s.env.Send(w.Peer, s.limited(*m, i, false))
		}
	}
}

func (s *Session) stepOpening() {
	if s.outbox.empty() || len(s.frames) > 0 {
		return
	}
	if l := &s.link; s.number == 0 && l.cited && s.now-l.progress > freshFor {
		l.asked, l.cited, s.tight = false, false, false
	}
	switch {
	case !s.reach() || !s.unsure():
	case s.route.direct:
		s.send(nil)
	default:
		s.prod() // without MACs, whose secrets would cost more than the checks that they save
	}
}
