package session

import (
	"slices"
	"time"
)

// The log takes a narrower credential only once the session has no ticket outside it. This
// file ends such requests before the old credential expires, which would cost all the others too.

// narrowing is what a session keeps for that.
type narrowing struct {
	begun     bool
	lost      map[*Request]bool // nobody may release these before releaseAt
	releaseAt time.Duration
}

// narrow is called before each further try of a renewal.
func (s *Session) narrow() {
	n, expires := &s.narrowing, s.enrolled.Rights.Expires()
	left := time.Duration(expires - s.sendTime(s.env.Wall()))
	if n.begun = expires != 0 && left < s.Lease+narrowWithin; !n.begun {
		return
	}
	// A holder may be another process, which counts on its lease whatever it is told now.
	promised := s.trustUntil + s.margin()
	for _, r := range slices.Clone(s.requests.Sorted()) {
		switch {
		case r.closing != 0 || r.finished || s.outsideNarrowed(r) == nil:
		case r.Op.Verb.IsJob():
			r.forbidden = true
			s.Release(r) // the answer shows whether it has run
		case !r.granted && !r.recalled:
			s.Withdraw(r, s.outsideNarrowed(r))
		case promised-s.now+2*renewAgainAfter < left: // or else only its holder can still end it in time
			if r.Rounds != nil {
				r.Rounds.promised = promised
			}
			if n.lost == nil {
				n.lost = map[*Request]bool{}
			}
			n.lost[r], n.releaseAt = true, promised
			r.abandon(ErrLost)
		}
	}
}

// outsideNarrowed refuses a request that would keep the session under a credential which is about to expire.
func (s *Session) outsideNarrowed(r *Request) error {
	if !s.narrowing.begun {
		return nil
	}
	return CheckClaims(s.credentials.latest.Rights, r.Op.Claims)
}

// releaseNarrowed releases the lost requests once nobody counts on them. The lease's steps come often enough for that.
func (s *Session) releaseNarrowed() {
	if n := &s.narrowing; len(n.lost) > 0 && s.now >= n.releaseAt {
		lost := n.lost
		n.lost = nil
		for _, r := range s.requests.Sorted() {
			if lost[r] {
				s.drop(r)
			}
		}
	}
}
