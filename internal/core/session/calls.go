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
	session wire.ShortID  // in which Op was last framed
	op      uint64        // and its number there, or zero
}

// round returns what the operation that is being packed is to its call.
func (s *Session) round(r *Request) wire.Round {
	switch n := r.Rounds; {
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

// Opening is how long a request with Rounds has waited for its first answer.
func (s *Session) Opening(r *Request) time.Duration {
	if len(r.Records) > 0 && r.Records[0].Ticket != 0 {
		return r.Records[0].Drawn - r.Rounds.asked
	}
	return max(0, s.now-r.Rounds.asked)
}

// Closing is how long ago its end was asked for, or zero.
func (s *Session) Closing(r *Request) time.Duration {
	if r.closing == 0 {
		return 0
	}
	return s.now - r.called
}
