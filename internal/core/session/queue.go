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
	// drained is when the copies for the leader and the other witnesses should have left too. They take no longer than the majority's.
	drained time.Duration
}

func (q *queue) asked(now time.Duration) { q.since = cmp.Or(q.since, now) }

// answered is given the session's shortest round, which no greeting exceeds on free links.
func (q *queue) answered(now, least time.Duration) {
	if q.trip, q.ended, q.since = now-q.since, now, 0; least != 0 && q.trip > least {
		q.drained = max(q.drained, now+min(q.trip, longestCopy))
	}
}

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

// lateAfter is when a frame has taken so long that a claim must know whether the worker's own links were the cause.
func (s *Session) lateAfter() time.Duration { return s.rounds.least + core.UsualJitter }

// Behind so many unanswered bytes, a greeting adds little to a link. Greetings behind small frames would themselves fill a thin one.
const greetBehind = 2 << 10

// timeOwnLinks greets the witnesses once behind a late frame, if the session may have filled its links. While they answer promptly, it does so only now and then.
func (s *Session) timeOwnLinks() time.Duration {
	r, q := &s.relays, &s.relays.queue
	if len(s.frames) == 0 || s.bytes < greetBehind || s.rounds.least == 0 || s.outbox.crowd.large() {
		return s.never()
	}
	// They have been asked already, or will be in sound, whose timing another greeting would spoil.
	if r.overdue > 0 || q.since != 0 || q.ended > s.frames[len(s.frames)-1].at || s.outbox.crowded {
		return s.never()
	}
	due := s.frames[0].at + s.lateAfter()
	if !s.linkQueues() {
		due = max(due, q.ended+overdueAfter)
	}
	if s.now < due {
		return due
	}
	r.answered = 0
	q.asked(s.now)
	s.toWitnesses(s.hello())
	return s.never()
}

// laggedSince returns from when the session's own links may have had a queue, if they may have had one since its last turn.
func (s *Session) laggedSince(turn time.Duration) (since time.Duration, lagged bool) {
	q := &s.relays.queue
	if !s.route.direct || s.rounds.least == 0 {
		return 0, false
	} else if q.since != 0 && s.now-q.since > s.rounds.least {
		return min(turn, q.since-s.lateAfter()), true
	}
	return turn, turn < q.drained
}

// behindQueue reports whether the leader's answer may only be waiting in that queue. That ends with the time that a renewal may take.
func (s *Session) behindQueue() bool {
	l := &s.link
	return len(s.frames) > 0 && s.linkQueues() && l.linked && !l.unlinked() &&
		s.now-s.frames[0].at < min(s.Lease, 10*time.Second)*7/10 && !s.atLastChance()
}
