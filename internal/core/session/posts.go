package session

import "github.com/lockledger/lockledger/internal/protocol/wire"

// This file is a session's share of a transfer whose home takes its locks last: an Open, and an Apply with a post.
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

// awaitsPost reports whether a request is the Open or a pin of a post that is under way. Nobody relies on its lease,
// since the rules judge the pins when the post runs. So an outage costs that post no place.
func (r *Request) awaitsPost() bool {
	leg, ok := r.leg()
	return ok && leg.Posting()
}
