package wire

import (
	"slices"
	"sort"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// This file has what the bank's own processes sign about when they were running. A claim charges the provider
// only with time that this shows was not theirs.

// FirstLook is the longest that a process means to sleep after it has made a message that somebody awaits.
const FirstLook = 25 * time.Millisecond

// Doubt is what a process cannot vouch for in some stretch of time. It only knows when it had its turns.
type Doubt struct {
	// Away adds up the times by which its turns came later than it had asked.
	Away time.Duration
	// Blind is its longest sleep, apart from that. A stall within a sleep leaves no trace.
	Blind time.Duration
}

// Round is the most by which the process can have delayed one round: it may have stalled
// with a message that it had yet to read, and again with one that it had yet to send.
func (d Doubt) Round() time.Duration { return d.Away + d.Blind + min(d.Blind, FirstLook) }

// Add makes d cover another stretch too.
func (d *Doubt) Add(other Doubt) { d.Away, d.Blind = d.Away+other.Away, max(d.Blind, other.Blind) }

// Lap has the doubt of the time since the lap before it.
type Lap struct {
	At time.Duration
	Doubt
}

// Laps ascend.
type Laps []Lap

// Add appends a lap, and keeps at most so many, which must be 48 or more. One that is not the latest is joined to the latest.
func (m *Laps) Add(lap Lap, most int) {
	if n := len(*m); n > 0 && lap.At <= (*m)[n-1].At {
		(*m)[n-1].Add(lap.Doubt)
		return
	} else if n >= most {
		m.thin(lap.At, most)
	}
	*m = append(*m, lap)
}

// thin joins the laps that are short beside their age, so that a long wait is still covered.
func (m *Laps) thin(now time.Duration, most int) {
	kept, share := (*m)[:2], time.Duration(most/48)
	for _, lap := range (*m)[2:] {
		if n := len(kept); lap.At-kept[n-2].At <= (now-lap.At)/share {
			lap.Add(kept[n-1].Doubt)
			kept = kept[:n-1]
		}
		kept = append(kept, lap)
	}
	*m = slices.Delete(kept, 0, max(0, len(kept)-most*3/4))
}

// Between returns the doubt of a stretch. All of it that is before the first lap counts as away.
func (m Laps) Between(from, to time.Duration) (d Doubt) {
	if len(m) == 0 {
		return Doubt{Away: to - from}
	}
	for i := sort.Search(len(m), func(i int) bool { return m[i].At > from }); i < len(m) && from < to; i++ {
		overlap := min(m[i].At, to) - from
		if from = m[i].At; i == 0 {
			d.Away = overlap
		} else {
			d.Add(Doubt{min(m[i].Away, overlap), min(m[i].Blind, overlap)})
		}
	}
	return d
}

// Ready is how a witness stood when it had saved a batch, by its monotonic clock. It is zero if unknown.
// Its turns count only while it is in good standing and hears a majority.
type Ready struct {
	Clock time.Duration // since it started
	Away  time.Duration // as in a Doubt, since it started
	Blind time.Duration // as in a Doubt, since the batch before
	Work  time.Duration // since it had all that it needed for the batch from others
}

// Code implements codec.Format.
func (r *Ready) Code(c *codec.Coder) {
	for _, d := range []*time.Duration{&r.Clock, &r.Away, &r.Blind, &r.Work} {
		codec.U64(c, d)
		c.Require(*d >= 0 && *d < 1<<59, "not a duration")
	}
}
