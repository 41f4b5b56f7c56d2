// Package clocks tells a node the time of day by most of its shard's witnesses. The log's own time
// stands still in an outage, and a leader can keep it back, so a credential's expiry needs this too.
//
// A witness's messages carry its time, and the node adds what has passed since by its own lease clock.
// So a reading is behind by as long as its message took, and is never ahead.
package clocks

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A reading that is older than this counts only if too few are newer, since it has drifted with the node's own clock.
const fresh = 2 * time.Second

// Readings has the last time that each witness has told. Its zero value has none.
type Readings [cluster.MaxWitnesses]struct {
	wall  int64
	heard time.Duration
}

// Hear notes the nth witness's time, in Unix nanoseconds.
func (r *Readings) Hear(n int, wall int64, now time.Duration) { r[n].wall, r[n].heard = wall, now }

// Middle returns the latest time that a quorum of clocks have reached, and the middle reading, or the later of two.
// With every witness heard those are the same. No minority of fast clocks can move the first, however few are heard.
func (r *Readings) Middle(quorum int, now time.Duration) (early, late int64, ok bool) {
	var all, recent [cluster.MaxWitnesses]int64
	known, times := all[:0], recent[:0]
	for _, c := range r {
		if c.wall == 0 {
			continue
		}
		at := c.wall + int64(now-c.heard)
		if known = append(known, at); now-c.heard < fresh {
			times = append(times, at)
		}
	}
	if len(times) < quorum {
		times = known
	}
	if len(times) < quorum {
		return 0, 0, false
	}
	slices.Sort(times)
	return times[len(times)-quorum], times[len(times)/2], true
}
