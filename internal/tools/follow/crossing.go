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
	// undone is set for a leap that a later fall has taken back, and undoes is that leap.
	undone bool
	undoes *jump
}

func (j *jump) size() int64 { return between(j.from, j.to).width() }

// mirrors reports whether a leap is as long as a fall.
func (j *jump) mirrors(o *jump) bool {
	return !j.undone && between(j.size(), o.size()).width() <= jumpSlack
}

// crossings is what a whole log says about a moment.
type crossings struct {
	moment int64
	// cuts has the last batch before each crossing, and falls the steps back over the moment that follow them.
	cuts  []uint64
	falls []*jump
	leaps []*jump
	last  int64
	since sighting // what has been seen since the last jump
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
	switch j := (&jump{batch: batch, from: c.last, to: when.latest}); {
	case c.last == 0:
	case j.size() <= longStep:
		c.calm += j.to - j.from
	case j.to > j.from:
		j.cause, c.since = c.since.explain(j, seen), sighting{}
		c.leaps = append(c.leaps, j)
	default:
		j.cause, c.since = c.since.explain(j, seen), sighting{}
		for _, leap := range slices.Backward(c.leaps) {
			if leap.mirrors(j) && (leap.cause != notSet || j.cause == notSet) {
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
	c.sure = c.sure || when.earliest >= c.moment
}

// cut passes over a crossing by clocks that leapt ahead and fell back, and keeps one after which they fell behind and leapt back.
// An outage is a leap too, and shows neither.
func (c *crossings) cut() (uint64, error) {
	if c.doubt != nil {
		return 0, c.doubt
	}
	for i, fall := range c.falls {
		back := slices.IndexFunc(c.leaps, func(leap *jump) bool { return leap.batch > fall.batch && leap.mirrors(fall) && leap.cause != notSet })
		wentBehind, wereAhead := back >= 0, fall.undoes != nil && fall.undoes.cause != notSet
		if wentBehind == wereAhead {
			return 0, fmt.Errorf("the witnesses' clocks passed that moment after batch %d, but were set back from %s to %s at batch %d, and nothing shows which was right; "+
				"give a moment outside those times", c.cuts[i], stamp(fall.from), stamp(fall.to), fall.batch)
		} else if wentBehind {
			c.relyOn(c.leaps[back], fall)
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

// lastBefore returns the last batch before a moment, and any guess in that. It reads the log to its end, where the scan then stands.
func (s *scan) lastBefore(ctx context.Context, moment time.Time) (batch uint64, guess string, _ error) {
	c, start := crossings{moment: moment.UnixNano(), last: s.dater.before}, s.at
	for {
		b, when, err := s.next(ctx)
		if err == nil {
			c.add(b.Header.Index, when, s.sighting(), len(b.Parsed.Frames) > 0)
			continue
		}
		// Damage well after the moment is only an earlier end.
		if ctx.Err() != nil || !errors.Is(err, io.EOF) && (!c.crossed() || c.calm < longStep) {
			return 0, "", err
		}
		cut, err := c.cut()
		if err == nil && cut == start {
			err = errors.New("the backup is not from before that moment; give an older one")
		}
		return cut, c.guess, err
	}
}
