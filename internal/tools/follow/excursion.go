package follow

import (
	"cmp"
	"fmt"
	"slices"
)

// This file finds moments that have two meanings, because all clocks were wrong for a while. History dates the
// writes of that while by the wrong clocks, and nothing says whether a moment was read from those or from a right one.

// excursion is a step of the clocks, and the step that took it back.
type excursion struct{ away, back *jump }

// truly is when it was by right clocks, and shown by the wrong ones. A moment is chosen just before a write that is shown.
func (e excursion) truly() span { return span{e.away.from, e.back.to} }
func (e excursion) shown() span { return span{e.away.to - longStep, e.back.from} }

func (s span) has(t int64) bool { return s.earliest < t && t <= s.latest }

// partners returns the steps that mirror a fall. If there are none, it returns all that may have a part in it.
func (c *crossings) partners(fall *jump) (leaps []*jump) {
	if fall.undoes != nil && fall.undoes.step() {
		leaps = append(leaps, fall.undoes)
	}
	if leap := c.leapBack(fall); leap != nil {
		leaps = append(leaps, leap)
	}
	if leaps != nil || fall.cause == notSet {
		return leaps
	}
	return slices.DeleteFunc(slices.Clone(c.leaps), func(leap *jump) bool { return !leap.mayHide(fall) && (leap.undone || leap.cause != wasSet) })
}

// excursions returns those that hold the moment by either clock, and have writes.
func (c *crossings) excursions() (all []excursion) {
	for _, fall := range c.allFalls {
		for _, leap := range c.partners(fall) {
			e := excursion{leap, fall}
			if fall.batch < leap.batch {
				e = excursion{fall, leap}
			}
			if e.holds(c.moment) {
				all = append(all, e)
			}
		}
	}
	return all
}

func (e excursion) holds(moment int64) bool {
	return e.away.writes != e.back.writes && (e.truly().has(moment) || e.shown().has(moment))
}

// steps returns the jumps in which clocks were surely set, in order. No stall or reboot is among them.
func (c *crossings) steps() []*jump {
	steps := slices.DeleteFunc(slices.Concat(c.leaps, c.allFalls), func(j *jump) bool {
		return j.cause != wasSet && (j.to > j.from || j.undoes == nil || j.undoes.cause != wasSet)
	})
	slices.SortFunc(steps, func(a, b *jump) int { return cmp.Compare(a.batch, b.batch) })
	return steps
}

// returns finds the excursions that hold the moment and end after a batch, if the clocks were right when the log began.
// One ends as soon as its steps add up to nothing, so no later step can hide it.
func (c *crossings) returns(after uint64) (all []excursion) {
	var open []*jump
	for _, back := range c.steps() {
		open = append(open, back)
		off := back.to - back.from
		for i, away := range slices.Backward(open[:len(open)-1]) {
			if off += away.to - away.from; between(off, 0).width() <= jumpSlack {
				if e := (excursion{away, back}); back.batch > after && e.holds(c.moment) {
					all = append(all, e)
				}
				open = open[:i]
				break
			}
		}
	}
	return all
}

// mayReturn reports whether a step may end an excursion that holds the moment.
func (c *crossings) mayReturn() bool {
	return slices.ContainsFunc(slices.Concat(c.steps(), c.allFalls), func(j *jump) bool { return c.moment <= max(j.from, j.to) })
}

// cutsAlike reports whether all shards pass a moment in the same way, although each sees a step at a slightly different time.
func (e excursion) cutsAlike(moment int64) bool {
	return e.shown().has(moment) && !slices.ContainsFunc([]int64{e.away.from, e.away.to, e.back.from, e.back.to},
		func(end int64) bool { return between(end, moment).width() <= longStep })
}

// refusal names moments that are clear of the excursion in the other shards too.
func (e excursion) refusal(orElse string) error {
	wide := span{e.shown().earliest - longStep, e.shown().latest + longStep}
	before, after := e.truly().earliest-longStep, e.truly().latest+longStep
	if wide.has(before) {
		before = wide.earliest
	}
	if wide.has(after) {
		after = wide.latest
	}
	return fmt.Errorf("the witnesses' clocks jumped from %s to %s at batch %d, and back from %s to %s at batch %d, so that moment may be by wrong clocks or by right ones; "+
		"give a moment such as %s to leave out all that was written meanwhile, or %s to keep it%s",
		stamp(e.away.from), stamp(e.away.to), e.away.batch, stamp(e.back.from), stamp(e.back.to), e.back.batch, stamp(before), stamp(after), orElse)
}

// place is where one shard's log is cut.
type place struct {
	before uint64 // the last batch before the moment
	guess  string
	// ambiguous refuses the cut, unless some shard's is exact: the moment is, to the nanosecond, the date of the write
	// at which it is made. Then it was copied from a history, and has one meaning.
	ambiguous error
	exact     bool
}

// place finds the cut, and judges it by its own excursions and by others.
func (c *crossings) place(others []excursion) (place, error) {
	cut, err := c.cut()
	if err != nil {
		return place{}, err
	}
	p := place{before: cut, guess: c.guess, exact: slices.Equal(c.exact, []uint64{cut})}
	for _, e := range append(c.excursions(), others...) {
		if !e.cutsAlike(c.moment) || len(c.exact) > 0 && !p.exact {
			return place{}, e.refusal("")
		}
		p.ambiguous = e.refusal("; or try the exact time that `history --json` shows for the first write to leave out")
	}
	// A moment that the clocks skipped was read from another clock, and no batch has a date by that.
	for _, leap := range c.leaps {
		if leap.batch == cut+1 && leap.skips && leap.cause == wasSet {
			return place{}, fmt.Errorf("the witnesses' clocks were set forward over that moment at batch %d; give a moment as `history` shows them, up to %s or from %s on",
				leap.batch, stamp(leap.from), stamp(leap.to))
		}
	}
	return p, nil
}
