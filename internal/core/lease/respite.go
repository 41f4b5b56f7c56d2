package lease

import (
	"cmp"
	"maps"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a witness's word to holders whose renewals cannot be certified. It goes by the machine's
// clock and apart from the timers, so no undo, new epoch or peer's count can shorten a respite.

type respites struct {
	until  map[wire.SessionID]time.Duration
	latest time.Duration // when this process last gave one, or zero
	// An earlier process may have given any session one as late as this.
	inherited time.Duration
}

// respiteFor allows for clocks that differ in rate by 1%.
func respiteFor(lease time.Duration) time.Duration { return wire.RespiteFor(lease) * 101 / 100 }

// Respite keeps a session from being found silent for a while.
func (l *Timers) Respite(session wire.SessionID, lease, now time.Duration) {
	l.respites.until[session], l.respites.latest = now+respiteFor(lease), now
}

// Asked notes a plea's time, and reports whether that is later than the last one's. A gateway
// could otherwise keep a dead holder's locks by repeating a plea. A session without a timer holds nothing.
func (l *Timers) Asked(session wire.SessionID, at time.Duration) bool {
	t := l.timers[session]
	if t == nil {
		return true
	}
	risen := at > t.asked
	t.asked = max(t.asked, at)
	return risen
}

// Overdue reports whether the log lacks a session's frame, and has grown for a whole lease without any of its frames.
func (l *Timers) Overdue(session wire.SessionID, frame uint64) bool {
	t := l.timers[session]
	return t != nil && t.Renewed < frame && t.end() < l.settled
}

// SinceRespite is for how long the witness has certainly given none.
func (l *Timers) SinceRespite(now time.Duration) time.Duration {
	return now - cmp.Or(l.respites.latest, l.respites.inherited)
}

// Inherit is given the last process's SinceRespite, at most once. Otherwise that is taken to be zero.
func (l *Timers) Inherit(since time.Duration) { l.respites.inherited -= since }

func (r *respites) cover(t *timer, now time.Duration) bool {
	return now < max(r.until[t.Session], r.inherited+respiteFor(t.lease))
}

func (r *respites) sweep(now time.Duration) {
	maps.DeleteFunc(r.until, func(_ wire.SessionID, until time.Duration) bool { return until <= now })
}
