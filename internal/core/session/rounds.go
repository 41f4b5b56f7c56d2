package session

import (
	"cmp"
	"github.com/lockledger/lockledger/internal/base/trial"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// rounds is what a session knows of how long its frames take to be certified. Only their mean is elsewhere, in the pacer.
//
// Invariant: least <= base <= the last round, unless base is zero or has just been raised for a longer path.
type rounds struct {
	// base is a round without queues. It is zero until the first round with a leader has ended.
	base time.Duration
	// least is the session's shortest round.
	least time.Duration
	// latest has those of the last deliveries, the newest first. One job has two, which one pause can both make long.
	latest [3]time.Duration
	// write is that of the last few frames with a write. It rises at once.
	write time.Duration
	// longSince is when the first of an unbroken run of long rounds ended, or zero.
	longSince time.Duration
}

// note is given each frame's round.
func (r *rounds) note(round, now time.Duration) {
	r.base, r.least = min(cmp.Or(r.base, round), round), min(cmp.Or(r.least, round), round)
	if r.long(round) {
		r.longSince = cmp.Or(r.longSince, now)
	} else {
		r.longSince = 0
	}
}

// noteDelivery is given the round of each delivery's last frame.
func (r *rounds) noteDelivery(round time.Duration) {
	r.latest = [3]time.Duration{round, r.latest[0], r.latest[1]}
}

// noteWrite is given the round of each frame with a write, and the mean of all. An outage says nothing
// about the rounds after it. And one short round does not end an overload, whose queues come in waves.
func (r *rounds) noteWrite(round, mean time.Duration) {
	r.write = max(r.write-r.write/8, min(round, 4*max(r.write, mean)))
}

// lasting is a round that is longer than base only if a queue has outlasted a job.
func (r *rounds) lasting() time.Duration { return slices.Min(r.latest[:]) }

func (r *rounds) queues(round time.Duration) bool { return round > r.base+core.UsualJitter }

// excess is by how much a round is long, and negative for a short one. A long path also varies more.
func (r *rounds) excess(round time.Duration) time.Duration {
	if trial.Is('D') {
		return round - r.base - max(75*time.Millisecond, r.base)
	}
	return round - r.base - max(longRound, r.base)
}

func (r *rounds) long(round time.Duration) bool { return r.excess(round) > 0 }

// queueStands tells a queue from a pause. The answers that a pause has held back come together, and
// prompt ones follow. A queue that makes rounds long takes at least longRound to drain, and its answers are late for all that time.
func (r *rounds) queueStands(now time.Duration) bool {
	return r.longSince != 0 && now-r.longSince >= longRound
}
