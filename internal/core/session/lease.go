package session

import (
	"math/bits"
	"slices"
	"time"
)

// margin is how long before the lease ends a holder is told, to stop its work.
func (s *Session) margin() time.Duration { return s.Lease / 10 }

// renewEvery is short even for a long lease: only an unanswered frame tells a
// waiter that its leader hangs, and that its grant may be with the next.
func (s *Session) renewEvery() time.Duration { return min(s.Lease/5, time.Second) }

// renew extends the lease from when a certified frame was first sent. Witnesses
// count from later, so the holder always gives up first.
func (s *Session) renew(sent time.Duration) {
	s.respites.renewed = sent
	s.trustTo(sent + s.Lease)
}

// trustTo is given a time before which the locks cannot expire.
func (s *Session) trustTo(end time.Duration) {
	if until := end - s.margin(); until > max(s.now, s.trustUntil) {
		s.trustUntil, s.trusting = until, true
		s.trust.Store(int64(until))
	}
}

// holdsLock reports whether a caller relies on the lease. In a crowd, most sessions only wait for an answer.
func (s *Session) holdsLock() bool {
	return slices.ContainsFunc(s.requests.Sorted(), (*Request).holds)
}

func (r *Request) holds() bool { return (r.granted || r.recalled) && !r.sent && !r.lost }

// deaf reports whether frames have been out for a whole lease, or ten seconds, and the log is not known
// to have moved. No more are made then. They would pile up in an outage, and a client that can send
// but not hear would keep locks that it knows nothing of.
func (s *Session) deaf() bool {
	return len(s.frames) > 0 && s.now-s.frames[0].at >= min(s.Lease, 10*time.Second) && !s.moved()
}

// moved reports whether the log has grown since the last empty frame, by the word of those who could deliver the next.
// Fewer witnesses pass a frame on, and so renew the lease, but make no certificate.
func (s *Session) moved() bool {
	l := &s.link
	return bits.OnesCount16(l.risen) >= s.file.Shards[s.Shard].Quorum() || l.risen != 0 && l.heard > s.outbox.pacer.Last()
}

// prod sends a frame, which renews the lease and brings any part that was missed.
func (s *Session) prod() {
	l := &s.link
	if !s.deaf() {
		defer func() { l.prodded, l.risen = l.settled, 0 }()
		// When rounds are long, renewals alone fill the pipeline, so they take the waiting
		// operations along. But not in an outage: a commit that stays here has a known outcome.
		// Nor in a first frame, which must have no pin.
		if s.number > 0 && l.progress > s.outbox.pacer.Last() && s.mayPack() {
			if ops := s.pack(); len(ops) > 0 {
				s.send(ops)
				return
			}
		}
		s.sendEmpty()
	}
}

func (s *Session) stepLease() time.Duration {
	if s.requests.Len() == 0 {
		return s.never()
	}
	if s.trusting && s.now >= s.trustUntil {
		s.trusting = false
		for _, r := range s.requests.Sorted() {
			if !s.withheld.has(r) && !r.awaitsPost() && !s.recall(r) {
				r.lose()
			}
		}
		s.releaseAt = s.trustUntil + s.margin()
	}
	// Or a later renewal would keep locks that nobody relies on.
	if at := s.releaseAt; at != 0 && s.now >= at {
		s.releaseAt = 0
		for _, r := range s.requests.Sorted() {
			if r.lost {
				s.drop(r)
			}
		}
	}
	next := s.now + 250*time.Millisecond // timers stand still while the machine is suspended
	if s.trusting {
		next = min(next, s.trustUntil)
	}
	if at := s.releaseAt; at != 0 {
		next = min(next, at)
	}
	s.lingering = slices.DeleteFunc(s.lingering, func(r *Request) bool {
		if at := r.Promised(); s.now < at {
			next = min(next, at)
			return false
		}
		s.Release(r)
		return true
	})
	return next
}

// ReleaseAt is Release for a request with Rounds, once a time has come.
func (s *Session) ReleaseAt(r *Request, at time.Duration) {
	if at <= s.now {
		s.Release(r)
		return
	}
	r.Rounds.promised, s.lingering = at, append(s.lingering, r)
}

// TrustedUntil is when grants can no longer be relied on, unless the lease is renewed. Any goroutine may call it.
func (s *Session) TrustedUntil() time.Duration { return time.Duration(s.trust.Load()) }
