package session

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// A reply that waits behind other sessions' bytes does not show as arriving, and each copy of it would make theirs later too.
// The witnesses' answers wait in the same queue. So this file times those, which no leader can delay.

type queue struct {
	since time.Duration // the first question that f+1 witnesses have yet to answer, or zero
	trip  time.Duration // how long the last took
	ended time.Duration // and when
}

func (q *queue) asked(now time.Duration) { q.since = cmp.Or(q.since, now) }

func (q *queue) answered(now time.Duration) { q.trip, q.ended, q.since = now-q.since, now, 0 }

// linkQueues reports whether the witnesses alone take longer than a whole round once did.
func (s *Session) linkQueues() bool {
	q, least := &s.relays.queue, s.rounds.least
	return least != 0 && max(q.trip, s.now-cmp.Or(q.since, s.now)) > least+2*core.UsualJitter
}

// stepQueue greets the witnesses halfway to a frame's being overdue, so that the first copies already heed the queue.
// A crowd's greetings would be a load themselves, and a session with a full window already greets them in sound.
func (s *Session) stepQueue() time.Duration {
	r, q := &s.relays, &s.relays.queue
	if len(s.frames) == 0 || r.overdue > 0 || q.since != 0 || s.outbox.crowd.large() || s.outbox.crowded {
		return s.never()
	}
	if due := max(s.frames[0].at+overdueAfter/2, r.askedAt+overdueAfter); s.now < due {
		return due
	}
	s.ask(s.hello())
	return s.never()
}

// behindQueue reports whether the leader's answer may only be waiting in that queue. That ends with the time that a renewal may take.
func (s *Session) behindQueue() bool {
	l := &s.link
	return len(s.frames) > 0 && s.linkQueues() && l.linked && !l.unlinked() &&
		s.now-s.frames[0].at < min(s.Lease, 10*time.Second)*7/10 && !s.atLastChance()
}
