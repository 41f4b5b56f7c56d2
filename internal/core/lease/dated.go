package lease

import (
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
)

// This file runs a carried holder's lease from when its frame was made, which is what the holder counts from. If it ran
// from the frame's arrival, a gateway could keep a dead holder's locks by handing in its last frames late.

// date says how long before a timer's start its frame was made, at the least.
type date struct {
	clock time.Duration // the frame's, or zero if that is unknown
	// early goes by the frames since the last proof but one, and sinceProof by those since the last.
	// Older ones are left out, so that the error of a slow clock cannot add up.
	early, sinceProof time.Duration
}

// next dates a frame that is found so long after the last one.
func (d date) next(made ledger.Made, after time.Duration) date {
	if d.clock == 0 || made.Clock < d.clock {
		return date{clock: made.Clock}
	}
	kept := after - atMost(made.Clock-d.clock+time.Microsecond) // clocks are rounded down
	d = date{made.Clock, max(d.early+kept, 0), max(d.sinceProof+kept, 0)}
	if made.Proof {
		d.early, d.sinceProof = d.sinceProof, 0
	}
	return d
}

// sooner dates the same frame from a start that is so much sooner. If this witness found it later than
// a peer did, the date has that delay in it already, and the lease would end early if it counted twice.
func (d date) sooner(by time.Duration) date {
	return date{d.clock, max(d.early-by, 0), max(d.sinceProof-by, 0)}
}

// holdersEnd is end for a session that holds a lock. One that only waits asks for no respite, and a slow gateway should not cost it its place.
func (t *timer) holdersEnd() time.Duration { return t.endFrom(t.since - t.early) }
