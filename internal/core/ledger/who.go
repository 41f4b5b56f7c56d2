package ledger

import (
	"iter"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps what only an operator asks: whose a session is, and how long a request has held or waited. No entry depends on it.

// beat is the unit of a request's time. The count wraps after 17 years, which differences outlast.
const beat = time.Second / 8

// beats returns the log's age, or zero under rules that keep no times.
func (l *Ledger) beats() uint32 {
	if !l.has(wire.Badges) {
		return 0
	}
	return uint32(l.age/int64(beat)) + 1
}

// noteWait follows the last grant of a request that has waited.
func (l *Ledger) noteWait(req *request) {
	req.waited = uint16(min((time.Duration(l.beats()-req.made)*beat+time.Second-1)/time.Second, math.MaxUint16))
}

// Timed is r.Tickets with how long each one's request has held all its records, or else how long it has
// waited, in whole seconds. It goes by the log's age, so an outage counts as a second at most.
func (l *Ledger) Timed(r *Record) iter.Seq2[Ticket, time.Duration] {
	return func(yield func(Ticket, time.Duration) bool) {
		if r.lone != nil {
			yield(r.loneTicket(), l.elapsed(&request{made: r.lone.made}))
		}
		for c := range r.queue.Places {
			if !yield(r.ticket(c), l.elapsed(c.Owner.request)) {
				return
			}
		}
	}
}

func (l *Ledger) elapsed(req *request) time.Duration {
	if req.made == 0 {
		return 0
	}
	elapsed := time.Duration(l.beats()-req.made) * beat
	if req.holds() {
		elapsed -= time.Duration(req.waited) * time.Second
	}
	return max(elapsed, 0).Truncate(time.Second)
}

// appendWho adds the items of a session's badge and its requests' times.
func (it *item) appendWho(b []byte) []byte {
	if it.tag = itemBadge; it.session.badge != nil {
		b = codec.Append(b, it)
	}
	if it.tag = itemMade; it.session.requests.Len() > 0 && it.session.anyTimed() {
		b = codec.Append(b, it)
	}
	return b
}

func (s *session) anyTimed() bool {
	requests := s.requests.Sorted()
	return requests[len(requests)-1].made != 0
}

func (it *item) codeBadge(c *codec.Coder) {
	if c.Require(it.session != nil, "badge without a session"); it.session != nil {
		codec.Optional(c, &it.session.badge, (*cluster.Badge).Code)
	}
}

func (it *item) codeMade(c *codec.Coder) {
	if c.Require(it.session != nil, "times without a session"); it.session == nil {
		return
	}
	for _, req := range it.session.requests.Sorted() {
		codec.U32(c, &req.made)
		codec.U16(c, &req.waited)
	}
}
