package ledger

import (
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs the transfers whose home takes its locks last. Such a home is a request without tickets, which is there for
// its pins to name. An Apply with a wire.Post then decides it. The rules are those of models/posts.

// isBare reports whether a request is such a home. No entry shows its steps, so it is answered
// Done when it opens and when it commits, and NotOpen when it ends otherwise.
func (req *request) isBare() bool { return len(req.claims) == 0 }

// weight is how many tickets a request counts as.
func (req *request) weight() int { return max(len(req.claims), 1) }

func (l *Ledger) openBare(s *session, op *wire.Op) wire.Answer {
	switch {
	case !l.may(s, cluster.Worker):
		return wire.Denied
	case l.overloaded(s, 1, 0):
		return wire.Overloaded
	}
	if refusal := l.refusal(s, op, nil); refusal != 0 {
		return refusal
	} else if l.has(wire.OpensLeaveRoom) && !l.mayOpen(s) {
		return wire.Overloaded
	}
	number := op.Number
	s.requests.firm.Put(number, l.newRequest(s, number, 0))
	s.countTickets(1, 1)
	s.opens++
	l.onUndo(func() { s.requests.firm.Delete(number) })
	return wire.Done
}

// mayOpen reports whether opens take less than half of each limit. They wait for lower shards, and only their posts end them.
func (l *Ledger) mayOpen(s *session) bool {
	s.charge(0)
	return 2*s.opens < maxTickets && 2*s.quota.opens < l.work.limits.Tickets &&
		within(l.pool(forRequests)/2, l.usage.opens*perTicket, s.quota.opens*perTicket)
}

// closeBare is the part of close that steps would do.
func (l *Ledger) closeBare(req *request, how ending) {
	req.session.opens--
	l.onUndo(func() { req.session.requests.firm.Put(req.op, req) })
	if how == committed {
		l.answer(req.session, req.op, wire.Done)
	} else {
		l.answer(req.session, req.op, wire.NotOpen)
	}
}

// homeFor returns the request that a post is to decide, or nil if that has ended.
func (l *Ledger) homeFor(s *session, p *wire.Post) *request {
	if home := s.requests.Get(p.Home.Op); home != nil && home.isBare() && l.ref(home) == p.Home {
		return home
	}
	return nil
}

// continues reports whether an operation is the rest of a request that the shard has already taken.
func (l *Ledger) continues(s *session, op *wire.Op) bool {
	return op.Posts() && l.homeFor(s, op.Plan.Post) != nil
}

// postRefusal lets a post go on only while all its pins are held.
func (l *Ledger) postRefusal(s *session, p *wire.Post) wire.Answer {
	if home := l.homeFor(s, p); !l.mayBeLegs(p.Legs) {
		return wire.Nonsense
	} else if home == nil || home.barredFrom(p.Legs) {
		return wire.Orphaned
	}
	return 0
}

// runPlan leaves what an Apply writes in l.result, unless it returns a refusal.
func (l *Ledger) runPlan(s *session, plan *wire.Plan, state func(int) job.State) wire.Answer {
	if plan.Post != nil {
		if refusal := l.postRefusal(s, plan.Post); refusal != 0 {
			return refusal
		}
	}
	if l.result.Run(plan, state); l.writesTooMuch() {
		return wire.TooLarge
	}
	return 0
}

// decides reports whether a plan that has just run decides a transfer. Any other post leaves its home open, for the worker to end.
func (l *Ledger) decides(plan *wire.Plan) bool {
	return plan.Post != nil && l.result.Verdict == job.Done
}

// post decides that transfer, if there is one. The caller must then make the plan's writes.
func (l *Ledger) post(s *session, plan *wire.Plan) {
	if l.decides(plan) {
		home := l.homeFor(s, plan.Post)
		l.close(home, committed, nil)
		l.rememberLegs(s, home.op, plan.Post.Legs, l.result.Writes)
	}
}

// takeRoomAhead has a post that must wait take the room to remember its commit. If it found none at its turn, it would lose its place.
func (l *Ledger) takeRoomAhead(s *session, p *wire.Post, j *waitingJob) wire.Answer {
	if refusal := l.postRefusal(s, p); refusal != 0 {
		return refusal
	} else if !l.takesRoomFor(l.homeFor(s, p), p.Legs) {
		return wire.Overloaded
	}
	j.owed = owedFor(p.Legs)
	l.countRoomAhead(s, j, 1)
	return 0
}

// countRoomAhead adds that room, or with a sign of -1 takes it off.
func (l *Ledger) countRoomAhead(s *session, j *waitingJob, sign int) {
	if j.owed != nil {
		s.owe(j.owed, sign)
		l.onUndo(func() { s.owe(j.owed, -sign) })
	}
}
