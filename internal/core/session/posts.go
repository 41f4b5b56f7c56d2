package session

import "github.com/lockledger/lockledger/internal/protocol/wire"

// This file is a session's share of a transfer whose home takes its locks last: an Open, the pins that it has lent, and an Apply with a post.
//
// An Open has no claim, and answers take the place of its entries. It has one Record all the same, so that it waits, holds and ends like any request.

func (r *Request) posts() bool { return r.applies() && r.Job.Plan.Post != nil }

// tickets is how many Records the operation needs.
func (op *Op) tickets() int {
	if op.Verb == wire.Open {
		return 1
	}
	return len(op.Claims)
}

// stepsOpen takes an answer that grants or ends an Open, and reports whether it was one.
func (s *Session) stepsOpen(r *Request, answer wire.Answer) bool {
	switch {
	case r.Op.Verb != wire.Open:
		return false
	case answer == wire.Done && r.held == 0:
		r.Records[0].Ticket, r.held, r.Rounds.drawn = 1, 1, s.now
	case r.held == 0 || answer != wire.Done && answer != wire.NotOpen:
		return false
	case !r.over():
		r.closed, r.answer, r.expired = 1, 0, answer == wire.NotOpen && (r.closing != wire.Release || !r.sent)
	}
	return true
}

// isWantedBy reports whether an answer tells a lent pin that another request waits for it. A try that is busy has no ticket.
func (r *Request) isWantedBy(answer wire.Answer) bool {
	return answer == wire.Busy && r.isPin() && r.Rounds != nil && r.Records[0].Ticket != 0
}

func (r *Request) tellWanted() {
	if leg, ok := r.leg(); ok && r.Rounds.wanted {
		leg.Wanted()
	}
}
