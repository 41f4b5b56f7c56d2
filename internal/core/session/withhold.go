package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a commit back until its caller is known to have the right to it, which an agent cannot learn in an outage.
//
// The request is not given up when the lease runs out meanwhile. Its holder has finished, so to the log
// this is a commit that was slow on its way: it is saved if the locks have not passed on, and refused otherwise.

// askConsentEvery is how often a Consent is asked again.
const askConsentEvery = 20 * time.Millisecond

// Consent says whether a commit may leave. False without an error means not yet. It is called in the session's turn, so it must not block.
type Consent func() (given bool, refusal error)

// withheld has the requests that Withhold has taken, until they end.
type withheld struct {
	waits    []*consentWait       // oldest first
	consents map[*Request]Consent // nil for one that needs none any more
	askAt    time.Duration
}

type consentWait struct {
	request *Request
	since   time.Duration // when the shard was last seen not to serve, or the wait began
}

func (w *withheld) has(r *Request) bool {
	_, has := w.consents[r]
	return has
}

// Withhold precedes the commit of a granted request. A pin only keeps its locks, since its commit follows its home's.
func (s *Session) Withhold(r *Request, consent Consent) {
	w := &s.withheld
	if r.closing != 0 || r.lost || r.finished || w.has(r) {
		return
	}
	if r.isPin() {
		consent = nil
	}
	if w.consents == nil {
		w.consents = map[*Request]Consent{}
	}
	w.consents[r], w.waits = consent, append(w.waits, &consentWait{r, s.now})
}

func (s *Session) stepWithheld() time.Duration {
	w := &s.withheld
	if len(w.waits) == 0 {
		return s.never()
	} else if s.now < w.askAt {
		return w.askAt
	}
	w.waits = slices.DeleteFunc(w.waits, func(wait *consentWait) bool {
		r := wait.request
		if w.consents[r] != nil && !s.awaitsConsent(wait) {
			s.letGo(r)
		}
		if r.finished {
			delete(w.consents, r)
		}
		return r.finished
	})
	w.askAt = s.now + askConsentEvery
	return w.askAt
}

// awaitsConsent reports whether the wait goes on. It ends a request whose commit will get none.
func (s *Session) awaitsConsent(wait *consentWait) bool {
	r := wait.request
	if s.Stalled() {
		wait.since = s.now
	}
	if r.closing != wire.Commit || r.finished || r.lost {
		return r.closing == 0 && !r.finished
	}
	switch given, refusal := s.withheld.consents[r](); {
	case refusal != nil:
		r.abandon(refusal)
	case given:
	case s.now-wait.since >= Patience: // others wait for its locks
		r.abandon(ErrUnavailable)
	default:
		return true
	}
	return false
}

// letGo puts a commit into the outbox. One that has ended leaves as a release.
func (s *Session) letGo(r *Request) {
	if s.withheld.consents[r] = nil; r.closing == wire.Commit && s.requests.Get(r.Op.Number) == r {
		s.queued(r)
		s.outbox.close(r)
	}
}
