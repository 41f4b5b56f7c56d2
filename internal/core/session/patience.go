package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file ends the calls that have waited for too long: for any answer, or for an Apply's turn.

type patience struct {
	// waited is all the time for which answers have been overdue. It leaves out the client's own pauses.
	waited time.Duration
	began  time.Duration // waited, at the last progress
	runBy  time.Duration // no request's RunBy is earlier; zero if none has one
}

// note starts a call's wait.
func (p *patience) note(r *Request) {
	if r.waited = ticksOf(p.waited); r.mayBeWithdrawn() {
		p.expect(r.RunBy)
	}
}

func (p *patience) expect(runBy time.Duration) {
	if runBy != 0 && (p.runBy == 0 || runBy < p.runBy) {
		p.runBy = runBy
	}
}

// giveUp counts a wait in vain, and fails the calls that have had their Patience. A request
// that has its place in a queue keeps waiting: it has had its answer, and an outage costs no
// place. So does a call whose own deadline is still to come.
func (s *Session) giveUp(wait time.Duration) {
	p := &s.patience
	if p.waited += wait; p.waited-p.began < Patience {
		return
	}
	for _, r := range s.calls() {
		queued := (r.closing == 0 || r.late || r.commitsEarly() && !r.AsOffered()) && len(r.Records) > 0 && r.Records[0].Ticket != 0
		if !queued && r.Deadline <= s.now && min(r.waited.until(p.waited), s.now-r.called) >= Patience {
			s.fail(r, s.unavailable())
		}
	}
}

// OutOfReach reports whether the cluster has certified nothing, though it was asked to, for all of Patience.
func (s *Session) OutOfReach() bool {
	return s.Stalled() && s.patience.waited-s.patience.began >= Patience
}

// calls lists the requests that somebody waits for or holds.
func (s *Session) calls() []*Request {
	return unfinished(slices.Concat(s.outbox.unsent(), s.requests.Sorted()))
}

func (s *Session) fail(r *Request, cause error) {
	if r.abandon(cause); r.framed && len(r.Records) > 0 {
		s.Release(r)
	}
}

// stepLate withdraws the Applys whose time is up.
func (s *Session) stepLate() time.Duration {
	p := &s.patience
	if p.runBy != 0 && s.now >= p.runBy-lateGrain/2 {
		p.runBy = 0
		for _, r := range s.calls() {
			switch {
			case r.RunBy == 0 || !r.mayBeWithdrawn():
			case s.now < r.RunBy-lateGrain:
				p.expect(r.RunBy)
			case r.applies():
				r.late = true
				s.Release(r) // the answer shows whether it has run
			default:
				s.fail(r, ErrLate)
			}
		}
	}
	if p.runBy == 0 {
		return s.never()
	}
	return p.runBy - lateGrain/2
}

// mayBeWithdrawn reports whether a request waits for its grant, or has yet to send the commit that decides it.
func (r *Request) mayBeWithdrawn() bool {
	return r.closing == 0 && !r.granted || r.closing == wire.Commit && !r.sent && !r.isPin()
}
