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
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A reading that is older than this gives a time of its own only if too few are newer, since it has drifted with the node's own clock.
const fresh = 2 * time.Second

// Readings has the last time that each witness has told. Its zero value has none.
type Readings [cluster.MaxWitnesses]reading

type reading struct {
	wall  int64
	heard time.Duration
}

func (c reading) at(now time.Duration) int64 { return c.wall + int64(now-c.heard) }

// Hear notes the nth witness's time, in Unix nanoseconds.
func (r *Readings) Hear(n int, wall int64, now time.Duration) { r[n].wall, r[n].heard = wall, now }

// Middle returns the latest time that a quorum of clocks have reached, and the middle reading, or the later of two.
// With every witness heard those are the same. No minority of fast clocks can move the first, however few are heard.
//
// A witness that has fallen silent counts as one more clock like the fresh ones that its last reading agrees with.
// So a wrong clock is outvoted even while f witnesses are down. If it agrees with several, the doubt widens the range.
func (r *Readings) Middle(quorum int, now time.Duration) (early, late int64, ok bool) {
	var all, lowest, highest [cluster.MaxWitnesses]int64
	known, lows := all[:0], lowest[:0]
	for _, c := range r {
		if c.wall == 0 {
			continue
		}
		if known = append(known, c.at(now)); now-c.heard < fresh {
			lows = append(lows, c.at(now))
		}
	}
	if len(known) < quorum {
		return 0, 0, false
	}
	if len(lows) < quorum || len(lows) == len(known) {
		slices.Sort(known)
		return known[len(known)-quorum], known[len(known)/2], true
	}
	slices.Sort(lows)
	heard, highs := lows, append(highest[:0], lows...)
	for _, c := range r {
		if c.wall == 0 || now-c.heard < fresh {
			continue
		}
		doubt := int64(wire.ClocksAgree + (now-c.heard)/100) // clocks' rates may differ by 1%
		from, _ := slices.BinarySearch(heard, c.at(now)-doubt)
		if to, _ := slices.BinarySearch(heard, c.at(now)+doubt); from < to {
			lows, highs = append(lows, heard[from]), append(highs, heard[to-1])
		}
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return lows[len(lows)-quorum], highs[len(highs)/2], true
}
