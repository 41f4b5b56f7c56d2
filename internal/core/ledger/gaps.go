package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps the dates over which the clocks have leapt. If those were wrong, the horizon follows them, and the mended clocks come back into the gap.
//
// Invariant: no forgotten id has a date in a gap. A gap begins above the horizon and only shrinks, so a date that is too old stays so.

// Beyond so many, the shortest is closed.
const maxGaps = 16

// gap has the dates above one and up to another, in Unix nanoseconds.
type gap struct{ above, upTo int64 }

func (g gap) has(issued int64) bool { return g.above < issued && issued <= g.upTo }

func (g *gap) code(c *codec.Coder) {
	codec.U64(c, &g.above)
	codec.U64(c, &g.upTo)
}

// longest may change the list that it is given.
func longest(gaps []gap, most int) []gap {
	gaps = slices.DeleteFunc(gaps, func(g gap) bool { return g.upTo <= g.above })
	slices.SortFunc(gaps, func(a, b gap) int {
		return cmp.Or(cmp.Compare(b.upTo-b.above, a.upTo-a.above), cmp.Compare(a.above, b.above))
	})
	return gaps[:min(len(gaps), most)]
}

// Lapsed is the dates that a forgotten Once id may have had: those up to a horizon, but for its gaps.
type Lapsed struct {
	Horizon int64
	gaps    []gap
}

// Has takes a date in Unix nanoseconds.
func (d Lapsed) Has(issued int64) bool {
	return issued <= d.Horizon && !slices.ContainsFunc(d.gaps, func(g gap) bool { return g.has(issued) })
}

// With returns the dates that either has.
func (d Lapsed) With(other Lapsed) Lapsed {
	both := Lapsed{Horizon: max(d.Horizon, other.Horizon)}
	for _, a := range d.open() {
		for _, b := range other.open() {
			both.gaps = append(both.gaps, gap{max(a.above, b.above), min(a.upTo, b.upTo, both.Horizon)})
		}
	}
	both.gaps = longest(both.gaps, maxGaps)
	return both
}

// open lists the dates that it lacks.
func (d Lapsed) open() []gap {
	open := []gap{{d.Horizon, math.MaxInt64}}
	for _, g := range d.gaps {
		open = append(open, gap{g.above, min(g.upTo, d.Horizon)})
	}
	return open
}

// Lapsed is the dates for which the shard calls an unknown id too old.
func (l *Ledger) Lapsed() Lapsed { return Lapsed{l.Horizon(), l.gaps} }

// RestoreLapsed adds to those of a restored shard. Its ids may have been in any old shard, so it needs the dates of each.
func (l *Ledger) RestoreLapsed(d Lapsed) {
	d = d.With(Lapsed{l.horizon, l.gaps})
	l.horizon, l.gaps = d.Horizon, d.gaps
}

// noteLeap is given the time of day before a certificate. After a leap of less than the retention, an id is forgotten only once its date has truly come.
// A log's first time may be wrong too. That gap ends early, so that a job from a clock which is a little behind does not close it.
func (l *Ledger) noteLeap(before int64) {
	to := l.clock.today()
	switch {
	case !l.has(wire.GapsInHorizon):
		l.gaps = nil // a restore may have brought some, and these rules forget ids without a look at them
		return
	case to-before <= l.keep():
		return
	case before == 0:
		to -= int64(wire.MaxAhead)
	}
	if leap := (gap{max(l.horizon, before-l.keep()), to}); leap.above < to {
		l.gaps = append(longest(slices.Clone(l.gaps), maxGaps-1), leap)
	}
}

// closeGaps takes the dates of forgotten ids out of the gaps. What that leaves below them stays open only if it is as long as a leap, and the log has seen one.
func (l *Ledger) closeGaps(dates gap) {
	meets := func(g gap) bool { return g.above < dates.upTo && dates.above < g.upTo }
	if !slices.ContainsFunc(l.gaps, meets) {
		return
	}
	var left []gap
	for _, g := range l.gaps {
		if meets(g) {
			if g.above > 0 && dates.above-g.above > l.keep() {
				left = append(left, gap{g.above, dates.above})
			}
			g.above = dates.upTo
		}
		left = append(left, g)
	}
	l.gaps = longest(left, maxGaps)
}

// times are those that round up to a date.
func (d date) times() gap { return gap{d.nanos() - int64(time.Second), d.nanos()} }
