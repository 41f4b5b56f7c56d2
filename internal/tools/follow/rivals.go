package follow

import (
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds the other times that the clocks may have shown at a moment. A log cannot say which clock
// was right: one that is slow looks like all the others being fast, and a step may begin an error or end one.

// rivals gathers each way in which the clocks have been set, beside the majority's at the moment.
type rivals struct {
	set    uint32
	clocks map[int]*rival
	// level is the sum of the steps that most clocks have made. Levels has each that it has been, and then those on each side of the moment.
	level        int64
	levels, then []int64
	passed       bool
	// ahead has how far each witness's clock was ahead of the majority's, just before the moment and just after.
	ahead []int64
}

// rival is one witness's clock.
type rival struct {
	last, level int64
	// It has been about lead ahead of the majority, since that showed a time.
	lead, since int64
	steady      int64 // the last lead that it kept up
	heard       bool  // it has kept one up since the moment
}

// add takes the next batch, and whether the log has reached the moment with it.
func (r *rivals) add(b scanned, reached bool) {
	if reached && !r.passed {
		r.passed, r.then = true, []int64{r.level}
		defer func() { r.then = append(r.then, r.level) }() // the moment may lie in a step
		for c := range maps.Values(r.clocks) {
			r.ahead = append(r.ahead, c.steady)
		}
	}
	if r.clocks == nil || b.set != r.set {
		r.set, r.clocks = b.set, map[int]*rival{}
	}
	var steady []*rival
	stepped := false
	for n, t := range b.times {
		if r.clocks[n] == nil {
			r.clocks[n] = &rival{last: t, level: r.level}
		}
		c := r.clocks[n]
		stepped = c.step(t, b.Header.Rules) || stepped
		if len(b.times) >= b.quorum && b.width() <= apart && c.keepsUp(t-b.clamp(t), b.latest) {
			steady = append(steady, c)
			if c.steady = c.lead; r.passed && !c.heard {
				c.heard, r.ahead = true, append(r.ahead, c.lead)
			}
		}
	}
	if stepped {
		r.findLevel(b.quorum)
	}
	for _, c := range steady { // or a clock's return would count as a step, where its leaving went unseen
		c.level = r.level + c.lead
	}
}

// step tells a leap from an outage by the clock's setting.
func (c *rival) step(t int64, rules uint16) (stepped bool) {
	by := t - c.last
	if by < -apart || by > apart && wire.ClockSettings.In(rules) && wire.SteppedBy(c.last, t, time.Duration(by), time.Duration(apart)) {
		c.level, stepped = c.level+by, true
	}
	c.last = t
	return stepped
}

// keepsUp tells a lead from a pause, after which a witness's times are late by ever less.
func (c *rival) keepsUp(lead, now int64) bool {
	if c.since == 0 || between(lead, c.lead).width() > near {
		c.lead, c.since = lead, now
	}
	return between(now, c.since).width() > 3*near
}

// findLevel follows a step of most clocks. A smaller change comes from their leads, which are rough, and would add up for ever.
func (r *rivals) findLevel(quorum int) {
	levels := clocks{}
	for n, c := range r.clocks {
		levels[n] = c.level
	}
	if len(levels) < quorum {
		return
	}
	middle, _ := levels.middle(quorum)
	if level := middle.clamp(r.level); between(level, r.level).width() > apart {
		r.level, r.levels = level, append(r.levels, r.level, level)
	}
}

// errors returns how far ahead the majority's clocks may have been at the moment, other than not at all, in rising order.
func (r *rivals) errors() []int64 {
	var all []int64
	for _, lead := range r.ahead {
		all = append(all, -lead)
	}
	for _, level := range r.levels {
		for _, then := range r.then {
			all = append(all, then-level)
		}
	}
	all = slices.DeleteFunc(all, func(e int64) bool { return between(e, 0).width() <= apart })
	slices.Sort(all)
	return slices.CompactFunc(all, func(a, b int64) bool { return between(a, b).width() <= near })
}
