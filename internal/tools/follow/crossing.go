package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// This file finds where one shard's log passes a moment. Clocks that jump can make it do so more than once.

// jumpSlack allows for the time that truly passed during a jump.
const jumpSlack = 2 * longStep

// jump is a long step of the witnesses' time, up to a batch.
type jump struct {
	batch    uint64
	from, to int64
	cause    cause
	writes   int // of crossings, before the batch
	// skips is set for a leap from well before the moment, after which no date is close to it.
	skips bool
	// undone is set for a leap that a later fall has taken back, and undoes is that leap.
	undone bool
	undoes *jump
}

func (j *jump) size() int64 { return between(j.from, j.to).width() }

// mirrors reports whether a leap is as long as a fall.
func (j *jump) mirrors(o *jump) bool {
	return !j.undone && between(j.size(), o.size()).width() <= jumpSlack
}

// step reports whether a leap is taken for a step of the clocks.
func (j *jump) step() bool { return j.cause == wasSet || j.cause == untold }

// mayHide reports whether a leap may be an outage together with the opposite step to a fall.
func (j *jump) mayHide(fall *jump) bool {
	return j.cause == unknown && j.size()+jumpSlack >= fall.size()
}

// crossings is what a whole log says about a moment.
type crossings struct {
	moment int64
	// cuts has the last batch before each crossing, and falls the steps back over the moment that follow them.
	cuts  []uint64
	falls []*jump
	leaps []*jump
	// allFalls also has those that pass over other times.
	allFalls []*jump
	// writes counts the busy batches whose date is not in doubt, and exact has the cuts before those that are dated at the very moment.
	writes int
	exact  []uint64
	last   int64
	since  sighting // what has been seen since the last jump
	// calm is how long the log has run on since the last crossing, in short steps.
	calm int64
	// doubt is why a batch may be on either side.
	doubt error
	// sure is set once a batch since the last crossing is known to be from the moment on.
	sure bool
	// guess is set by a cut that takes a leap for a step of the clocks, where nothing shows that.
	guess string
}

func (c *crossings) crossed() bool { return len(c.cuts) > len(c.falls) }

// passed reports whether the log has surely passed the moment, and by no leap that clocks may yet take back. No later batch is then before it.
func (c *crossings) passed() bool {
	return c.crossed() && c.sure && !slices.ContainsFunc(c.leaps, func(leap *jump) bool { return !leap.undone && leap.batch <= c.cuts[len(c.cuts)-1]+1 })
}

// add takes a batch that may be from the moment on for one that is.
func (c *crossings) add(batch uint64, when span, seen sighting, busy bool) {
	if busy && c.doubt == nil && !c.passed() && when.earliest < c.moment && c.moment <= when.latest && when.width() > longStep {
		c.doubt = fmt.Errorf("the witnesses' times do not show whether batch %d is before that moment, but only that it is from between %s and %s; "+
			"give a moment at which their clocks agreed", batch, stamp(when.earliest), stamp(when.latest))
	}
	switch j := (&jump{batch: batch, from: c.last, to: when.latest, writes: c.writes}); {
	case c.last == 0:
	case j.size() <= longStep:
		c.calm += j.to - j.from
	case j.to > j.from:
		j.cause, c.since = c.since.explain(j, seen), sighting{}
		c.leaps = append(c.leaps, j)
	default:
		j.cause, c.since = c.since.explain(j, seen), sighting{}
		c.allFalls = append(c.allFalls, j)
		for _, leap := range slices.Backward(c.leaps) {
			if leap.mirrors(j) && (leap.step() || leap.cause == notSet && j.cause == notSet) {
				leap.undone, j.undoes = true, leap
				break
			}
		}
		switch {
		case !c.crossed() || j.to >= c.moment:
		case c.sure:
			c.falls = append(c.falls, j)
		default: // only a doubt had crossed it, and this batch shows those to be earlier
			c.cuts = c.cuts[:len(c.cuts)-1]
			if len(c.cuts) == 0 {
				c.doubt = nil
			}
		}
	}
	c.since.add(seen)
	if c.last = when.latest; !c.crossed() && when.latest >= c.moment {
		c.cuts, c.calm, c.sure = append(c.cuts, batch-1), 0, false
	}
	if n := len(c.leaps); n > 0 && !c.sure && when.earliest > c.moment+longStep {
		c.leaps[n-1].skips = c.leaps[n-1].from < c.moment-longStep
	}
	c.sure = c.sure || when.earliest >= c.moment
	if busy && when.width() <= longStep {
		if c.writes++; when.earliest == c.moment {
			c.exact = slices.Compact(append(c.exact, c.cuts[len(c.cuts)-1]))
		}
	}
}

// leapBack returns the first step of the clocks that makes up for a fall, if there is one.
func (c *crossings) leapBack(fall *jump) *jump {
	for _, leap := range c.leaps {
		if leap.batch > fall.batch && leap.mirrors(fall) && leap.step() {
			return leap
		}
	}
	return nil
}

// cut passes over a crossing by clocks that leapt ahead and fell back, and keeps one after which they fell behind and leapt back.
// An outage is a leap too, and shows neither. A reboot shows neither, and rules out neither.
func (c *crossings) cut() (uint64, error) {
	if c.doubt != nil {
		return 0, c.doubt
	}
	for i, fall := range c.falls {
		back := c.leapBack(fall)
		wentBehind, wereAhead := back != nil, fall.undoes != nil && fall.undoes.step()
		contrary := slices.ContainsFunc(c.leaps, func(leap *jump) bool { return leap.mayHide(fall) && leap.batch < fall.batch == wentBehind })
		if wentBehind == wereAhead || contrary {
			return 0, fmt.Errorf("the witnesses' clocks passed that moment after batch %d, but were set back from %s to %s at batch %d, and nothing shows which was right; "+
				"give a moment outside those times", c.cuts[i], stamp(fall.from), stamp(fall.to), fall.batch)
		} else if wentBehind {
			c.relyOn(back, fall)
			return c.cuts[i], nil
		}
		c.relyOn(fall.undoes, fall)
	}
	if !c.crossed() {
		return 0, fmt.Errorf("the archive ends, or has a gap, at %s", stamp(c.last))
	} else if !c.sure {
		return 0, errors.New("the archive may end, or have a gap, before that moment: the witnesses' clocks disagree about its last batches")
	}
	return c.cuts[len(c.falls)], nil
}

func (c *crossings) relyOn(leap, fall *jump) {
	if leap.cause == untold {
		c.guess = fmt.Sprintf("the clocks were set back over that moment at batch %d, and the leap from %s to %s at batch %d is taken for the opposite step; "+
			"if that was an outage, the cut may be wrong by as much", fall.batch, stamp(leap.from), stamp(leap.to), leap.batch)
	}
}

func stamp(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

// cross reads the log to its end, where the scan then stands, and says what ended it.
func (s *scan) cross(ctx context.Context, moment time.Time) (*crossings, error) {
	c := &crossings{moment: moment.UnixNano(), last: s.dater.before}
	for {
		b, when, err := s.next(ctx)
		if err != nil {
			return c, err
		}
		c.add(b.Header.Index, when, s.sighting(), len(b.Parsed.Frames) > 0)
	}
}

// lastBefore finds the last batch before a moment. It reads the log to its end, where the scan then stands.
func (s *scan) lastBefore(ctx context.Context, logs Logs, moment time.Time) (place, error) {
	start := s.at
	c, err := s.cross(ctx, moment)
	// Damage well after the moment is only an earlier end.
	if ctx.Err() != nil || !errors.Is(err, io.EOF) && (!c.crossed() || c.calm < longStep) {
		return place{}, err
	}
	whole := c
	// The clocks may have gone wrong before the backup. The log from then can only refuse a cut, and is not needed for one.
	if source, ok := s.source.(Rooted); ok && source.Base() < start && c.mayReturn() {
		if older, err := newScan(s.file, logs, s.shard, source.Base(), 0); err == nil {
			if all, err := older.cross(ctx, moment); ctx.Err() != nil {
				return place{}, err
			} else if older.at >= s.at {
				whole = all
			}
		}
	}
	p, err := c.place(whole.returns(start))
	if err == nil && p.before == start {
		err = errors.New("the backup is not from before that moment; give an older one")
	}
	return p, err
}
