package follow

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file dates batches. Nothing else turns the witnesses' times into a batch's.

const (
	near = int64(wire.ClocksAgree)
	// A longer step from one batch to the next is an outage or a jump of the clocks.
	longStep = int64(time.Second)
)

// When bounds the time at which the witnesses saw a batch. The two ends differ if no
// witness has a time for it, or if their clocks disagree and nothing shows which is right.
type When struct{ Earliest, Latest time.Time }

// span is a When in Unix nanoseconds. Zero is unknown.
type span struct{ earliest, latest int64 }

func between(a, b int64) span { return span{min(a, b), max(a, b)} }
func (s span) width() int64   { return s.latest - s.earliest }
func (s span) when() When     { return When{time.Unix(0, s.earliest).UTC(), time.Unix(0, s.latest).UTC()} }

// clocks has a time by the number of a witness.
type clocks map[int]int64

// dater dates one shard's stretches, in order. It learns from batches that a majority
// agrees on whose clock is wrong, for those that fewer witnesses have seen.
type dater struct {
	quorum int
	before int64  // the earliest time of the last batch that had one
	last   clocks // the times of the last that had a quorum's
	// astray marks a witness whose time lay apart when a majority last agreed, or has jumped.
	astray map[int]bool
	logged int64 // the highest time in the last certificate in the log, of a witness that is not astray
	// behind marks a witness that has seen a certificate before it was signed. Only that shows a clock to be
	// wrong: a witness that is astray may have been held up, and is right again as soon as it catches up.
	behind map[int]bool
	since  int64 // when a majority began to agree that needs a witness that is astray, or zero
}

func newDater(quorum int, before int64) *dater {
	return &dater{quorum: quorum, before: before, astray: map[int]bool{}, behind: map[int]bool{}}
}

// clocks returns all the times that there are for each batch.
func (s *Stretch) clocks() []clocks {
	all := make([]clocks, len(s.Batches))
	for i := range all {
		all[i] = clocks{}
		for n, h := range s.Dates(i) {
			if h.Seen != 0 {
				all[i][n] = h.Seen
			}
		}
	}
	// A countersignature comes second, since a leader can have an old batch countersigned again.
	add := func(settles *wire.Settlement) {
		if settles == nil {
			return
		}
		if i := settles.Position.Index - s.Batches[0].Position.Index; i < uint64(len(all)) {
			for _, signer := range settles.Certificate.Signers {
				if n := int(signer.Witness); all[i][n] == 0 && signer.Seen != 0 {
					all[i][n] = signer.Seen
				}
			}
		}
	}
	for _, b := range s.Batches {
		add(b.Parsed.Settles)
	}
	add(&s.Settlement)
	return all
}

// date also returns, for each batch, the latest time that a reader with other witnesses' times may give as its earliest.
func (d *dater) date(s *Stretch) (spans []span, others []int64) {
	few, agreed := make([][]int64, len(s.Batches)), make([]bool, len(s.Batches))
	spans, others = make([]span, len(s.Batches)), make([]int64, len(s.Batches))
	for i, times := range s.clocks() {
		if settles := s.Batches[i].Parsed.Settles; settles != nil {
			d.logged = 0
			for _, signer := range settles.Certificate.Signers {
				if !d.astray[int(signer.Witness)] {
					d.logged = max(d.logged, signer.Seen)
				}
			}
		}
		if len(times) >= d.quorum {
			spans[i], agreed[i] = d.byQuorum(times)
			if sound := d.trusted(times); len(sound) > 0 && len(times) < 2*d.quorum-1 {
				others[i] = min(sound[min(d.quorum, len(sound))-1], slices.Sorted(maps.Values(times))[d.quorum-1])
			}
		} else {
			few[i], others[i] = d.trusted(times), math.MaxInt64
		}
	}
	// One witness's word is void if a later batch is earlier: it was held up. The last batch has its signers' times.
	later := int64(math.MaxInt64)
	for i, when := range slices.Backward(spans) {
		if !agreed[i] && when.earliest-near > later {
			spans[i] = span{}
		} else if when != (span{}) {
			later = when.latest
		}
	}
	// The rest lie between their neighbours: at a time that a witness gives, if that fits.
	d.fill(spans, func(i int, bounds span) span {
		for _, t := range few[i] {
			if bounds.earliest-near <= t && t <= bounds.latest+near {
				return span{t, t}
			}
		}
		return span{}
	})
	d.before = d.fill(spans, func(_ int, bounds span) span { return bounds })
	next := int64(math.MaxInt64)
	for i, when := range slices.Backward(spans) {
		// A witness that is further off was held up, and a later batch is no earlier.
		others[i] = max(when.latest, min(others[i], when.latest+near, next))
		next = others[i]
	}
	return spans, others
}

// fill offers each unknown span the bounds that the known ones give. It returns the earliest time of the last known.
func (d *dater) fill(spans []span, choose func(i int, bounds span) span) int64 {
	before := d.before
	for i := 0; i < len(spans); i++ {
		next := i
		for next < len(spans) && spans[next] == (span{}) {
			next++
		}
		bounds := span{before, before} // only a log's tail has no certificate after it
		if next < len(spans) {
			bounds, before = between(before, spans[next].latest), spans[next].earliest
		}
		if bounds.earliest == 0 { // the log has just begun
			bounds.earliest = bounds.latest
		}
		for ; i < next; i++ {
			spans[i] = choose(i, bounds)
		}
	}
	return before
}

// byQuorum takes the time that a majority agrees on. Without one it takes the lowest that no slow clock gives, since a
// witness that is held up can only be late. Either is after the batch's requests were sent and before any was answered.
func (d *dater) byQuorum(times clocks) (_ span, agreed bool) {
	sorted := slices.Sorted(maps.Values(times))
	middle := between(sorted[len(sorted)-d.quorum], sorted[d.quorum-1])
	if agreed = d.agree(times, middle); !agreed {
		d.noteJumps(times)
	}
	d.last = times
	trusted, lowest := d.trusted(times), -1
	for _, n := range slices.Sorted(maps.Keys(times)) {
		t := times[n]
		d.behind[n] = t < d.logged-near || d.behind[n] && (len(trusted) == 0 || t < trusted[len(trusted)-1]-near)
		if slow := d.behind[n] && d.astray[n]; !slow && (lowest < 0 || t < times[lowest]) {
			lowest = n
		}
	}
	switch {
	case agreed:
		return span{middle.earliest, middle.earliest}, true
	case lowest < 0:
		return middle, false
	case d.behind[lowest]: // clocks differ, and nothing shows which is wrong
		return between(times[lowest], middle.latest), false
	}
	return span{times[lowest], times[lowest]}, false
}

// agree reports whether a majority's times are close, and if so notes who is astray. One that needs a witness that is astray
// must last: a paused witness's times stand still, so they pass a fast clock's on their way to the right time.
func (d *dater) agree(times clocks, middle span) bool {
	apart := func(t int64) bool { return t < middle.earliest-near || t > middle.latest+near }
	majority := func(these []int64) bool {
		return middle.width() <= near && len(slices.DeleteFunc(these, apart)) >= d.quorum
	}
	if !majority(slices.Collect(maps.Values(times))) {
		d.since = 0
		return false
	}
	if !majority(d.trusted(times)) {
		if d.since = cmp.Or(d.since, middle.earliest); between(d.since, middle.earliest).width() <= longStep {
			return false
		}
	}
	for n, t := range times {
		d.astray[n] = apart(t)
	}
	d.since = 0
	return true
}

// noteJumps marks a clock that has moved since the last batch while another ran on evenly, if they agreed then.
func (d *dater) noteJumps(times clocks) {
	steps, even, from := clocks{}, longStep+1, int64(0)
	for _, n := range slices.Sorted(maps.Keys(times)) {
		if was, ok := d.last[n]; ok {
			if steps[n] = times[n] - was; steps[n] >= 0 && steps[n] < even {
				even, from = steps[n], was
			}
		}
	}
	for n, step := range steps {
		if even <= longStep && between(step, even).width() > near && between(d.last[n], from).width() <= near {
			d.astray[n] = true
		}
	}
}

// trusted returns the times of the witnesses that are not astray, lowest first.
func (d *dater) trusted(times clocks) (rest []int64) {
	for n, t := range times {
		if !d.astray[n] {
			rest = append(rest, t)
		}
	}
	slices.Sort(rest)
	return rest
}

// lead is how far the clocks may be ahead: their long steps forward, less the steps back since.
type lead struct{ last, ahead int64 }

func (l *lead) add(t int64) {
	if step := t - l.last; l.last != 0 && (step > longStep || step < -longStep) {
		l.ahead = max(0, l.ahead+step)
	}
	l.last = t
}
