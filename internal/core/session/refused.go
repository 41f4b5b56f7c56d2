package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A request that is over one of the shard's limits draws no ticket or loses those that it has, and waits here. The log
// keeps even what it refuses, so it is sent again only as fast as others like it are taken.

type refused struct {
	requests []*Request // oldest refusal first
	taken    int        // of those that were last sent again, how many have not come back
	pause    time.Duration
	at       time.Duration
	longAt   time.Duration // before this, no request that is longer than a frame is sent again
}

// ErrOverLimit is the ErrBusy of a request that would have had to wait for room, and not for a lock.
var ErrOverLimit = fmt.Errorf("%w, or may be: the client or its key has too much under way to ask", ErrBusy)

// sentBack reports whether an answer has ended a waiting request, since its session had no room for a grant.
func (r *Request) sentBack(answer wire.Answer) bool {
	return answer == wire.Overloaded && !r.allHeld()
}

// overloaded takes a request that the ledger has answered so. One that was not to wait has its answer.
func (s *Session) overloaded(r *Request) {
	if r.Op.Verb.Tries() {
		r.finish(ErrOverLimit)
		return
	}
	r.waits()
	f := &s.outbox.refused
	if len(f.requests) == 0 {
		f.at = s.now + f.pause
	}
	if r.retried {
		// The log keeps each copy. So a long one rests for as long as it has waited, up to a second for each frame's worth.
		if f.taken--; r.size() > frameBytes {
			f.longAt = s.now + min(r.made.until(s.now), time.Duration(r.size())*longestRefusal/frameBytes)
		}
	}
	r.attempt, f.requests = attempt{finished: r.finished, made: r.made}, append(f.requests, r)
}

// stepRefused sends twice as many as were taken last time, and at least a frame's worth.
func (s *Session) stepRefused() time.Duration {
	f := &s.outbox.refused
	if len(f.requests) == 0 {
		return s.never()
	}
	if s.now < f.at {
		return f.at
	}
	if answered := min(2*s.outbox.pacer.Round(), longestRefusal); f.taken > 0 {
		f.pause = answered
	} else {
		f.pause = max(min(2*f.pause, longestRefusal), answered)
	}
	sent, bytes := 0, 0
	f.requests = slices.DeleteFunc(unfinished(f.requests), func(r *Request) bool {
		if sent >= 2*f.taken && bytes >= frameBytes || s.now < f.longAt && r.size() > frameBytes {
			return false
		}
		s.Submit(r)
		r.retried, sent, bytes = true, sent+1, bytes+r.size()
		return true
	})
	f.taken, f.at = sent, s.now+f.pause
	return f.at
}

// size is about what a request takes in a frame.
func (r *Request) size() int {
	n := 32
	for i, claim := range r.Op.Claims {
		if n += len(claim.Name); r.Job != nil {
			n += len(r.Job.Plan.Changes[i].Value)
		}
	}
	return n
}
