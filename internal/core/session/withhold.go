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

type withheld struct {
	request *Request
	consent Consent
	since   time.Duration // it has waited while the cluster served
}

// Withhold precedes the commit of a granted request. A pin only keeps its locks, since its commit follows its home's.
func (s *Session) Withhold(r *Request, consent Consent) {
	if r.closing != 0 || r.lost || r.finished {
		return
	}
	if r.outlastsLease = true; !r.isPin() {
		r.withheld, s.withheld = true, append(s.withheld, &withheld{r, consent, s.now})
	}
}

func (s *Session) stepWithheld() time.Duration {
	if len(s.withheld) == 0 {
		return s.never()
	}
	if s.now >= s.askConsentAt {
		s.withheld, s.askConsentAt = slices.DeleteFunc(s.withheld, s.letGo), s.now+askConsentEvery
	}
	return s.askConsentAt
}

// letGo reports whether the wait is over. A commit that has no consent then leaves as a release.
func (s *Session) letGo(w *withheld) bool {
	r := w.request
	if s.Stalled() {
		w.since = s.now
	}
	if r.closing == wire.Commit && !r.finished && !r.lost {
		switch given, refusal := w.consent(); {
		case refusal != nil:
			r.abandon(refusal)
		case given:
		case s.now-w.since >= Patience: // others wait for its locks
			r.abandon(ErrUnavailable)
		default:
			return false
		}
	} else if r.closing == 0 && !r.finished {
		return false
	}
	if r.withheld = false; r.closing == wire.Commit && s.requests.Get(r.Op.Number) == r {
		s.queued(r)
		s.outbox.close(r)
	}
	return true
}
