package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reports the calls that take more than one round, which an audit would otherwise count round by round.

// A frame reports this many at most.
const maxCalls = 256

// Rounds is what a request's operations are to such a call.
type Rounds struct {
	Opening, Closing wire.Round
	// Began, if set, is when the call made an earlier request in another shard.
	Began time.Duration
	// Called is when the call was made, put off by each of its waits behind a holder. Requests that were sent later
	// overtake it, also before this round. The session sets it for a first round, and adds this one's wait.
	Called time.Duration
	// OfWrite says that the call asks for an exclusive lock, here or in another shard.
	OfWrite bool

	queuedAt       int64         // when the witnesses saw its first ticket wait, or zero
	asked          time.Duration // for Op
	opened, closed time.Duration // when Op and its end were last framed
	drawn          time.Duration // when its first receipt came
	session        wire.ShortID  // in which Op was last framed
	op             uint64        // and its number there, or zero
	ledEnd         bool          // its end has been framed as Leading

	promised time.Duration // see Promised
}

// Asked is when the request was last submitted. It runs in the session's turn.
func (n *Rounds) Asked() time.Duration { return n.asked }

// round returns what the operation that is being packed is to its call.
func (s *Session) round(r *Request) wire.Round {
	switch n := r.Rounds; {
	case n == nil && r.closing == wire.Release && !r.granted:
		return wire.Following // it only tidies up after a call that has given up
	case n == nil:
		return wire.Sole
	case r.closing != 0:
		round := n.Closing
		n.closed, n.ledEnd = s.now, n.ledEnd || round == wire.Leading
		n.Closing = wire.Following // if it has to be sent again
		return round
	default:
		if n.Opening == wire.Leading {
			s.Report(r, wire.Call{Kind: wire.CallRepeated})
		}
		n.session, n.op, n.opened = s.short, r.Op.Number, s.now
		return n.Opening
	}
}

// Report gives the time of the call that r has led.
func (s *Session) Report(r *Request, call wire.Call) {
	if n := r.Rounds; n.op != 0 && n.session == s.short {
		call.Op = n.op
		s.reportCall(call)
	}
}

func (s *Session) reportCall(call wire.Call) {
	t := s.toReport()
	t.Calls = append(t.Calls, call)
}

// Interval is when a round began and ended, and how much of that may be the worker's own.
type Interval struct {
	From, To, Doubt time.Duration
	// Carried is set if it was framed in a session that has gateways.
	Carried, Leads bool
	Shard          uint16

	closes  bool
	session wire.ShortID
	op      uint64
}

// Overlaps reports whether two rounds were under way at once.
func (i Interval) Overlaps(other Interval) bool { return i.From < other.To && other.From < i.To }

// ReportRound says which call a round of this session was part of.
func (s *Session) ReportRound(round, lead Interval, call wire.Call) {
	if round.session != s.short {
		return
	}
	if call.Op, call.Kind, call.Rounds = round.op, wire.CallRead, wire.LeadOf(lead.Shard, lead.op); round.closes {
		call.Kind = wire.CallEnd
	}
	if round.Overlaps(lead) {
		call.Rounds += wire.BesideLead
	}
	s.reportCall(call)
}

// Opening is the wait of a request with Rounds for its first answer. It is empty if the session never took the request.
func (s *Session) Opening(r *Request) Interval {
	n, to := r.Rounds, s.now
	if n.asked == 0 {
		return Interval{}
	} else if len(r.Records) > 0 && r.Records[0].Ticket != 0 {
		to = n.drawn
	}
	round := s.interval(n, n.asked, n.opened, to)
	round.Leads = n.Opening == wire.Leading
	return round
}

// Closing is the time since its end was asked for, if it has been.
func (s *Session) Closing(r *Request) Interval {
	if r.closing == 0 {
		return Interval{}
	}
	round := s.interval(r.Rounds, r.called, r.Rounds.closed, s.now)
	round.Leads, round.closes = r.Rounds.ledEnd, true
	return round
}
