package hold

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives a leader more time while long frames are seen to be on their way to it over a thin link, since another would have to fetch them too.
// Their offers hold batches all the while. A leader can read slowly on purpose, so the time is bounded,
// and a large frame gets it only while no standby is much faster.

const (
	// A large frame gets this much, which is a MiB's time at 1 Mbit/s.
	largeTravel = 8 * Patience
	// Any other gets this much, so that its record still comes within 2 s.
	smallTravel = 3 * Patience / 4
)

// Travels is told in every turn whether a large frame is leaving some witness for the leader.
// It reports whether it has just excused a large offer that holds batches.
func (r *Rule) Travels(largeLeaves bool) (excused bool) {
	now := r.witness.Now()
	longWaits := r.strain.Lately(now) && slices.ContainsFunc(r.open, func(o *relay) bool { return len(o.Ops) >= core.LongFrame && !r.large(o) })
	if !largeLeaves && !longWaits {
		r.timed = 0
		return false
	}
	for _, o := range r.open {
		if o.open && o.travelled < o.mayTravel && (o.travelled < smallTravel || largeLeaves && r.large(o)) {
			o.travelled += now - cmp.Or(r.timed, now)
			excused = excused || largeLeaves && r.large(o) && (o.session.mayWrite || r.largeWriteWaits())
		}
	}
	r.timed = now
	return excused
}

// Slow lists the large frames that the standbys are to try to fetch too.
func (r *Rule) Slow() (names []wire.FrameName) {
	if r.alone == 0 {
		return nil
	}
	for _, o := range r.open {
		if o.open && r.large(o) && o.travelled > 0 && o.mayTravel == largeTravel && r.witness.Now()-o.since > Patience/4 {
			names = append(names, o.Name())
		}
	}
	return names
}

// Outpaced says that a standby has a large frame. The leader then gets twice as long as that has taken, or its usual time.
func (r *Rule) Outpaced(digest sig.Hash) {
	for _, o := range r.open {
		if o.open && r.large(o) && o.Digest() == digest {
			usual := o.patience() - o.travelled
			o.mayTravel = min(o.mayTravel, max(2*(r.witness.Now()-o.since)-usual, 0))
			o.travelled = min(o.travelled, o.mayTravel)
		}
	}
}
