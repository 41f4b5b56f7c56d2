package ledger

import "github.com/lockledger/lockledger/internal/protocol/wire"

// This file keeps a session's own requests from getting it dropped. What a waiter will be sent cannot be known when it
// joins its queue: values grow, and a whole queue can pass in one batch. So each grant is weighed when it is due. Every
// limit here lies below the one at which weigh drops a session, which leaves room for the answers to what it holds.

func (l *Ledger) mostGranted() int { return l.work.limits.Unread - l.work.limits.Unread/8 }

// swamps reports whether a waiter must be sent back, since its session has no room for a value. The batch must have touched s.
func (l *Ledger) swamps(s *session, value int) bool {
	n := s.toRead() + value
	switch {
	case !l.has(wire.SwampedWaitersAskAgain) || s.dropped:
		return false
	case n > l.mostGranted():
		return true
	case value <= shortValue || n <= littleUnread:
		return false
	}
	s.charge(value)
	defer s.charge(0)
	return l.unread(&s.quota.usage) > (burst-1)*l.work.limits.Bytes || l.overflows(s, 2)
}

// wouldSwamp is the same for a new request. Its key's limits and the allowance have their own checks.
func (l *Ledger) wouldSwamp(s *session, claims []wire.Claim, hashes []hashed) bool {
	room := l.mostGranted() - s.toRead()
	return len(claims)*wire.MaxValue > room && l.has(wire.SwampedWaitersAskAgain) && l.valueBytes(claims, hashes) > room
}
