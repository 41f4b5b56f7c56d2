package lease

import (
	"cmp"
	"maps"
	"slices"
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
	marks     []mark // ascending
}

const maxMarks = 4096

// A mark is a time by which a batch was certified.
type mark struct {
	batch uint64
	at    time.Duration
}

// respiteFor allows for clocks that differ in rate by 1%.
func respiteFor(lease time.Duration) time.Duration { return wire.RespiteFor(lease) * 101 / 100 }

// Respite keeps a session from being found silent for a while after its plea was made, and reports whether any of that is left.
// A gateway could keep a dead holder's locks if that ran from the plea's arrival, by saving pleas up or repeating one.
func (l *Timers) Respite(m *wire.Plea, lease, now time.Duration) bool {
	r := &l.respites
	until, last := min(now, r.settledBy(m.Batch, now)+atMost(m.Since))+respiteFor(lease), r.until[m.Session]
	if t := l.timers[m.Session]; t != nil { // a session without one holds nothing
		if m.Asked <= t.asked { // the way that the first copy took may not lead back
			return now < last
		}
		if last != 0 && t.asked != 0 {
			until = min(until, last+atMost(m.Asked-t.asked))
		}
		t.asked = m.Asked
	}
	r.until[m.Session], r.latest = max(last, until), now
	return now < until
}

// atMost is the longest that a span on a client's clock can be on the witness's. Spans add up over hours, so it allows twice the 1%.
func atMost(d time.Duration) time.Duration { return d + d/50 }

// Settled is told how far the log is known to be certified, which dates pleas.
func (l *Timers) Settled(batch uint64, now time.Duration) {
	r := &l.respites
	if n := len(r.marks); n > 0 && (batch <= r.marks[n-1].batch || now-r.marks[n-1].at < scanEvery) {
		return
	}
	if len(r.marks) == maxMarks { // so the older they are, the further apart
		for i := range maxMarks / 2 {
			r.marks[i] = r.marks[2*i+1]
		}
		r.marks = r.marks[:maxMarks/2]
	}
	r.marks = append(r.marks, mark{batch, now})
}

// settledBy returns a time by which all the frames up to a certified batch had been sent.
func (r *respites) settledBy(batch uint64, now time.Duration) time.Duration {
	i, _ := slices.BinarySearchFunc(r.marks, batch, func(m mark, batch uint64) int { return cmp.Compare(m.batch, batch) })
	if i == len(r.marks) {
		return now
	}
	return r.marks[i].at
}

// Overdue reports whether the log lacks a session's frame, and has grown for a whole lease without any of its frames.
func (l *Timers) Overdue(session wire.SessionID, frame uint64) bool {
	t := l.timers[session]
	return t != nil && t.Renewed < frame && t.end() < l.settled
}

// RespiteAll is Respite for every session.
func (l *Timers) RespiteAll(now time.Duration) { l.respites.inherited, l.respites.latest = now, now }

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
