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

	asked   time.Duration // for Op
	drawn   time.Duration // when its first receipt came
	session wire.ShortID  // in which Op was last framed
	op      uint64        // and its number there, or zero

	promised time.Duration // see Promised
}

// round returns what the operation that is being packed is to its call.
func (s *Session) round(r *Request) wire.Round {
	switch n := r.Rounds; {
	case n == nil && r.closing == wire.Release && !r.granted:
		return wire.Following // it only tidies up after a call that has given up
	case n == nil:
		return wire.Sole
	case r.closing != 0:
		round := n.Closing
		n.Closing = wire.Following // if it has to be sent again
		return round
	default:
		if n.Opening == wire.Leading {
			s.Report(r, wire.CallRepeated, 0)
		}
		n.session, n.op = s.short, r.Op.Number
		return n.Opening
	}
}

// Report gives the time of the call that r has led.
func (s *Session) Report(r *Request, kind wire.CallKind, took time.Duration) {
	if n := r.Rounds; n.op != 0 && n.session == s.short {
		s.reportCall(wire.Call{Op: n.op, Kind: kind, Took: took})
	}
}

func (s *Session) reportCall(call wire.Call) {
	t := s.toReport()
	t.Calls = append(t.Calls, call)
}

// Interval is when a round began and ended.
type Interval struct{ From, To time.Duration }

// Opening is the wait of a request with Rounds for its first answer. It is empty if the session never took the request.
func (s *Session) Opening(r *Request) Interval {
	switch {
	case r.Rounds.asked == 0:
		return Interval{}
	case len(r.Records) > 0 && r.Records[0].Ticket != 0:
		return s.running(Interval{r.Rounds.asked, r.Rounds.drawn})
	}
	return s.running(Interval{r.Rounds.asked, s.now})
}

// Closing is the time since its end was asked for, if it has been.
func (s *Session) Closing(r *Request) Interval {
	if r.closing == 0 {
		return Interval{}
	}
	return s.running(Interval{r.called, s.now})
}
