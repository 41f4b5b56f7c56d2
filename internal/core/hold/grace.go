package hold

import (
	"github.com/lockledger/lockledger/internal/base/trial"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file spares the leader the offers of frames that it has had from their clients.
//
// The first part of the tolerance, the grace, is for that copy. If no batch has brought the frame by then, it is sent as an offer,
// and the rest of the tolerance is for the offer's round trip. So whatever a client leaves unsent, an honest leader has that rest.

// A tolerance should be 2 ms over an offer's round trip, so the grace stays under that.
const longestGrace = 1500 * time.Microsecond

// date is given each new relay, with its message.
func (r *Rule) date(o *relay, m *wire.Relay) {
	if o.came = r.witness.Now(); m.Fresh && !r.large(o) && (!o.IsBundle() || !r.wary()) {
		o.due = o.came + min(r.file.Tolerance/2, longestGrace)
		if trial.Is('o') {
			o.due += 30 * time.Millisecond
		}
	}
}

// Waited says that the ledger has been kept from Look since the given time, only because the leader's header was late.
// That time counts against the tolerance of the relays that wait for Look, or a leader could overtake a session's first write at will.
func (r *Rule) Waited(since time.Duration) {
	now := r.witness.Now()
	for _, s := range r.unplaced {
		if s.placed {
			continue
		}
		for _, o := range s.frames {
			o.age, o.came = o.age+now-max(since, o.came), now // a session may be listed twice
		}
	}
}

// Brought is given a batch's frames as soon as they are known, long before the batch is stored.
// That only puts off their offers: they hold batches until the log has them.
func (r *Rule) Brought(frames []wire.Frame) {
	for i := range frames {
		for _, s := range r.sessions[frames[i].Session] {
			s.brought = max(s.brought, frames[i].Number)
		}
	}
}

// forgetBrought is for when the batches that have come may never be stored.
func (r *Rule) forgetBrought() {
	for _, namesakes := range r.sessions {
		for _, s := range namesakes {
			s.brought = 0
		}
	}
}

// wanted reports whether an offer has yet to be sent, and no batch is about to close it. Once
// a late batch has come without it, the leader's word that it has the frame counts for nothing.
func (r *Rule) wanted(o *relay) bool {
	if trial.Is('o') && r.witness.Now() < o.due {
		return false
	}
	return o.open && !o.sent && (o.Number > o.session.brought || r.came-o.first > r.file.Tolerance)
}

// sendDue sends the offers whose grace has ended. Each takes along those before it in its session, or the leader would skip it.
func (r *Rule) sendDue(now time.Duration) {
	for _, o := range r.open {
		if o.due <= now && r.wanted(o) {
			o.session.due = max(o.session.due, o.Number)
		}
	}
	var due []*relay
	for _, o := range r.open {
		if o.Number <= o.session.due && r.wanted(o) {
			due = append(due, o)
		}
	}
	r.send(due)
}

// Due is when Offer must next be called, unless that is later than latest.
func (r *Rule) Due(latest time.Duration) time.Duration {
	for _, o := range r.open {
		if r.wanted(o) {
			latest = min(latest, o.due)
		}
	}
	return latest
}
