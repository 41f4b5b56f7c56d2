package hold

import (
	"cmp"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core/clearance"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps back the relays that must stay behind a listed write. As offers they would
// count against a leader that may not stamp them, and could take the room that the write needs.

type behind struct {
	gate     *clearance.Gate
	sessions []*session
	changed  bool // one of them may be free to go on
	// heldFrom, unless it is zero, is the first time of the oldest write that waits only for the peers' answers.
	heldFrom time.Duration
	// The leader may have had to ask about frames that were sent after this horizon, which was last seen then.
	doubted   int64
	doubtedAt time.Duration
}

// Cleared takes a peer's answers.
func (r *Rule) Cleared(peer int, m *wire.Clearance) {
	r.behind.changed = r.behind.gate.Hear(peer, m) || r.behind.changed
}

// passes reports whether this witness and a majority would let a leader stamp a relay.
func (r *Rule) passes(o *relay, now time.Duration) bool {
	return r.passesHere(o) && r.behind.gate.Passes(&o.Frame, 1<<r.me, now)
}

func (r *Rule) passesHere(o *relay) bool {
	if r.line.horizon == 0 || clearance.Sent(&o.Frame) <= r.line.horizon {
		return true
	}
	if o.blocker != nil && o.blocker.relay != nil {
		return false
	}
	if r.line.mayBlockAnew(o) {
		if o.blocker = r.line.blocker(clearance.Sends(&o.Frame)); o.blocker != nil {
			return false
		}
	}
	o.cleared = r.line.made
	return true
}

// stepBehind takes back the offers that no leader may stamp any more, and wakes the sessions that may go on.
func (r *Rule) stepBehind(now time.Duration) {
	b := &r.behind
	if b.gate.Update(r.witness.Horizon); b.gate.Horizon() != math.MaxInt64 {
		if now-b.doubtedAt > Patience {
			b.doubted = math.MaxInt64
		}
		b.doubted, b.doubtedAt = min(b.doubted, b.gate.Horizon()), now
	}
	if r.survey(now) {
		for _, o := range r.open {
			if o.open && o.session.placed && !r.passes(o, now) {
				r.withdrawAfter(o.session, o.Number-1)
				r.dequeue(o.session)
				r.enqueue(o.session)
			}
		}
		r.sweep()
	} else if !b.changed {
		return
	}
	waiting := b.sessions
	b.sessions, b.changed, b.heldFrom = waiting[:0], false, 0
	for _, s := range waiting {
		if o := r.next(s); o == nil || r.passes(o, now) {
			r.wake(s)
		} else {
			r.keepBehind(o, now)
		}
	}
	clear(waiting[len(b.sessions):])
}

// keepBehind is given a relay whose turn has come. If only the peers' answers are missing, a write holds batches meanwhile.
// That ends after the time for an answer, since a no can last for many rounds.
func (r *Rule) keepBehind(o *relay, now time.Duration) {
	b := &r.behind
	if b.sessions = append(b.sessions, o.session); !r.passesHere(o) {
		return
	}
	if o.inquired == 0 {
		if o.inquired = now; o.session.mayWrite && writesOf(&o.Frame).any() {
			o.first = now
		}
	}
	if now-o.inquired > listAfter {
		o.first = 0
	} else if o.first != 0 {
		b.heldFrom = min(cmp.Or(b.heldFrom, o.first), o.first)
	}
}

// doubted reports whether an honest leader may have had to ask before it could stamp an offer.
func (r *Rule) doubted(o *relay) bool {
	return r.behind.doubtedAt+notice >= o.since && clearance.Sent(&o.Frame) > r.behind.doubted
}
