package follow

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file dates batches. Nothing but it and its judge turns the witnesses' times into a batch's.

const (
	near = int64(wire.ClocksAgree)
	// A longer step from one batch to the next is an outage or a jump of the clocks.
	longStep = int64(time.Second)
	halfStep = longStep / 2
)

// When bounds the time at which the witnesses saw a batch. The two ends differ if no
// witness has a time for it, or if their clocks disagree and nothing shows which is right.
type When struct{ Earliest, Latest time.Time }

// span is a When in Unix nanoseconds. Zero is unknown.
type span struct{ earliest, latest int64 }

func between(a, b int64) span { return span{min(a, b), max(a, b)} }
func (s span) width() int64   { return s.latest - s.earliest }
func (s span) when() When     { return When{time.Unix(0, s.earliest).UTC(), time.Unix(0, s.latest).UTC()} }

// dater dates one shard's stretches, in order: first the batches that have a certificate, and then those between.
type dater struct {
	*judge
	before  int64  // the earliest time of the last batch that had one
	logged  clocks // the times in the last certificate in the log
	settled uint64 // its batch
	open    []contest
	held    []*checked
}

func newDater(quorum int, before int64) *dater {
	return &dater{judge: newJudge(quorum), before: before}
}

// clocks returns all the times that there are for each batch, and who signed its certificate if it has one.
func (s *Stretch) clocks() (all []clocks, signers [][]int) {
	all, signers = make([]clocks, len(s.Batches)), make([][]int, len(s.Batches))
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
			for n, seen := range signedBy(settles) {
				all[i][n], signers[i] = cmp.Or(all[i][n], seen), append(signers[i], n)
			}
		}
	}
	for _, b := range s.Batches {
		add(b.Parsed.Settles)
	}
	add(&s.Settlement)
	return all, signers
}

// Latest is a time by which the witnesses had seen all of a certified stretch, whatever a minority's clocks say.
func (s *Stretch) Latest(quorum int) time.Time {
	all, _ := s.clocks()
	last := all[len(all)-1]
	if len(last) == 0 {
		return time.Time{}
	}
	middle, _ := last.middle(min(quorum, len(last)))
	return middle.when().Latest
}

func signedBy(s *wire.Settlement) clocks {
	times := clocks{}
	for _, signer := range s.Certificate.Signers {
		if signer.Seen != 0 {
			times[int(signer.Witness)] = signer.Seen
		}
	}
	return times
}

// date also returns, for each batch, the latest time that a reader with other witnesses' times may give as its earliest.
// Later calls can change both, while the stretch has a contest.
func (d *dater) date(s *Stretch) (spans []span, others []int64) {
	offered := make([][]int64, len(s.Batches))
	spans, others = make([]span, len(s.Batches)), make([]int64, len(s.Batches))
	all, signers := s.clocks()
	from := 0
	var lost []contest
	for i, times := range all {
		if settles := s.Batches[i].Parsed.Settles; settles != nil {
			d.logged, d.settled = signedBy(settles), settles.Position.Index
		}
		if signers[i] == nil && i < len(all)-1 {
			continue
		}
		if len(times) >= d.quorum {
			d.rules = s.Batches[i].Header.Rules
			spans[i] = d.judge.date(times, signers[i], d.logged)
			lost = append(lost, d.decide(times)...)
			d.contest(contest{first: s.Batches[from].Position.Index, last: s.Batches[i].Position.Index, dates: spans[from : i+1], others: others[from : i+1]}, times)
		}
		for ; from <= i; from++ { // only now is it known whose clock has jumped meanwhile
			offered[from], others[from] = d.offer(all[from])
		}
	}
	// The rest lie between their neighbours: at a time that a witness gives, if that fits.
	d.fill(spans, func(i int, bounds span) span {
		for _, t := range offered[i] {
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
	for _, c := range lost {
		c.widen()
	}
	return spans, others
}

// offer returns the times that a batch may have, best first, and the latest that other witnesses could make of them.
func (d *dater) offer(times clocks) (offered []int64, others int64) {
	timely := maps.Clone(times)
	maps.DeleteFunc(timely, func(n int, _ int64) bool { return d.lag[n] < -near })
	sound := d.sound(timely)
	if d.last.width() > near { // the clocks are in doubt
		sound = nil
	}
	if len(times) < d.quorum {
		return sound, math.MaxInt64
	}
	if middle, agreed := times.middle(d.quorum); agreed && len(sound) > 0 && middle.earliest <= sound[0]+near {
		return append([]int64{middle.earliest}, sound...), middle.latest
	}
	return sound, 0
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
			bounds.earliest = before
		}
		for ; i < next; i++ {
			spans[i] = choose(i, bounds)
		}
	}
	return before
}

// lead is how far the clocks may be ahead: their long steps forward, less the steps back since.
type lead struct{ last, ahead int64 }

func (l *lead) add(t int64) {
	if step := t - l.last; l.last != 0 && (step > longStep || step < -longStep) {
		l.ahead = max(0, l.ahead+step)
	}
	l.last = t
}
