package follow

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file dates batches. A batch's time is the middle one of the times at which its witnesses saw it,
// or a range where missing or disagreeing times leave that open. No clock is judged or corrected.

const (
	near = int64(wire.ClocksAgree)
	// Distance keeps the times of witnesses with right clocks no further apart.
	apart = int64(500 * time.Millisecond)
	// Witnesses have kept agreeing once their times have run on together for this long, in steps that are no longer.
	lasting = 3 * near
	// A longer step from one batch to the next is an outage or a jump of the clocks.
	longStep = int64(time.Second)
)

// When bounds the time at which the witnesses saw a batch. The two ends differ if a witness's time is missing, or no majority agrees.
type When struct{ Earliest, Latest time.Time }

// span is a When in Unix nanoseconds. Zero is unknown.
type span struct{ earliest, latest int64 }

func between(a, b int64) span { return span{min(a, b), max(a, b)} }
func (s span) width() int64   { return s.latest - s.earliest }
func (s span) when() When     { return When{time.Unix(0, s.earliest).UTC(), time.Unix(0, s.latest).UTC()} }

func (s span) clamp(t int64) int64 { return min(max(t, s.earliest), s.latest) }

// clocks has a time by the number of a witness.
type clocks map[int]int64

// middle bounds the middle time of all witnesses, given a majority's or more, and reports whether a majority is close to it.
func (times clocks) middle(quorum int) (middle span, agreed bool) {
	sorted := slices.Sorted(maps.Values(times))
	middle = between(sorted[len(sorted)-quorum], sorted[quorum-1])
	sorted = slices.DeleteFunc(sorted, func(t int64) bool { return t < middle.earliest-near || t > middle.latest+near })
	return middle, middle.width() <= near && len(sorted) >= quorum
}

func (times clocks) least() int64 { return slices.Min(slices.Collect(maps.Values(times))) }

// dated is a batch's time, with what that rests on.
type dated struct {
	span
	set     uint32 // by whose positions the times go
	times   clocks
	signers []int // of its own certificate, if the stretch has that
}

// dater dates one shard's stretches, in order.
type dater struct {
	set    uint32 // of the last certified batch
	before int64  // the earliest time of the last certified batch, or zero
	// agreeing has the witnesses that were a majority which agreed on that batch's time.
	agreeing map[int]agreement
}

// agreement is a run of certified batches in which a witness was one of a majority that agrees, and its time made no leap.
type agreement struct {
	first, last int64 // its times
	signed      bool  // it is in one of their certificates
}

// punctual reports whether the witness has shown that it does not get batches late.
// A paused one's times leap and then stand still, and one that lags signs too late for a certificate.
func (a agreement) punctual() bool { return a.signed && between(a.first, a.last).width() > lasting }

func newDater(before int64) *dater { return &dater{before: before} }

func (d *dater) date(s *Stretch, quorum quorums) []dated {
	all, from := s.times(), 0
	for i := range all {
		if b := &all[i]; b.signers != nil && len(b.times) >= quorum(b.set) {
			b.span = d.certified(b, quorum(b.set))
			d.fill(all[from:i], b.span, quorum)
			d.before, from = b.earliest, i+1
		}
	}
	d.fill(all[from:], span{}, quorum) // only a log's tail has no certificate after it
	return all
}

// certified dates a batch by its middle time. A witness that gets a batch late may give that time, or agree with a fast clock.
// So the range starts at the earliest signer's, unless a majority of punctual witnesses agrees on a later time.
func (d *dater) certified(b *dated, quorum int) span {
	if b.set != d.set {
		d.set, d.agreeing = b.set, nil
	}
	middle, agreed := b.times.middle(quorum)
	punctual, agreeing := 0, map[int]agreement{}
	for n, t := range b.times {
		if !agreed || between(t, middle.clamp(t)).width() > near {
			continue
		}
		a := d.agreeing[n]
		if between(a.last, t).width() > lasting {
			a = agreement{first: t}
		}
		a.last, a.signed = t, a.signed || slices.Contains(b.signers, n)
		if agreeing[n] = a; a.punctual() {
			punctual++
		}
	}
	d.agreeing = agreeing
	first := middle.earliest
	for _, n := range b.signers {
		first = min(first, b.times[n])
	}
	if first < middle.earliest-near && punctual < quorum {
		middle.earliest = first
	}
	return middle
}

// fill dates the batches between the last certified one and the next, which bound their times.
func (d *dater) fill(batches []dated, next span, quorumOf quorums) {
	for i := range batches {
		b, quorum := &batches[i], quorumOf(batches[i].set)
		b.span = between(cmp.Or(d.before, next.earliest), cmp.Or(next.latest, d.before))
		if len(b.times) == 0 || next.width() > apart && len(b.times) < quorum {
			continue
		}
		own, agreed := b.times.middle(min(quorum, len(b.times)))
		if !agreed {
			own.earliest = b.times.least()
		}
		if len(b.times) < quorum { // the middle one is missing, and may be a little later
			own.latest += near
		}
		if d.before == 0 {
			b.earliest = min(cmp.Or(b.earliest, own.earliest), own.earliest)
		}
		if next == (span{}) {
			b.latest = max(b.latest, own.latest)
		}
		if own.latest >= b.earliest-near && own.earliest <= b.latest+near {
			b.span = span{b.clamp(min(own.earliest, cmp.Or(next.earliest, own.earliest))), b.clamp(own.latest)}
		}
	}
}

// times returns all the times that there are for each batch, with no span yet.
func (s *Stretch) times() []dated {
	all := make([]dated, len(s.Batches))
	for i := range all {
		all[i].set, all[i].times = s.Batches[i].Header.Epoch.Set(), clocks{}
		for n, h := range s.Dates(i) {
			if h.Seen != 0 {
				all[i].times[n] = h.Seen
			}
		}
	}
	add := func(settles *wire.Settlement) {
		if settles == nil || settles.Position.Index-s.Batches[0].Position.Index >= uint64(len(all)) {
			return
		}
		b := &all[settles.Position.Index-s.Batches[0].Position.Index]
		if settles.Certificate.Epoch.Set() != b.set {
			return
		}
		for n, seen := range signedBy(settles) {
			// A countersignature comes second, since a leader can have an old batch countersigned again.
			b.times[n], b.signers = cmp.Or(b.times[n], seen), append(b.signers, n)
		}
	}
	for _, b := range s.Batches {
		add(b.Parsed.Settles)
	}
	add(&s.Settlement)
	return all
}

// Latest is a time by which the witnesses had seen all of a certified stretch, whatever a minority's clocks say.
func (s *Stretch) Latest(file *cluster.File) time.Time {
	h, last := &s.Batches[len(s.Batches)-1].Header, s.times()[len(s.Batches)-1].times
	if len(last) == 0 {
		last = signedBy(&s.Settlement) // by a later set
	}
	if len(last) == 0 {
		return time.Time{}
	}
	middle, _ := last.middle(min(s.Under(file).At(h.Epoch).Shards[h.Shard].Quorum(), len(last)))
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

// lead is how far the clocks may be ahead: their long steps forward, less the steps back since.
type lead struct{ last, ahead int64 }

func (l *lead) add(t int64) {
	if step := t - l.last; l.last != 0 && (step > longStep || step < -longStep) {
		l.ahead = max(0, l.ahead+step)
	}
	l.last = t
}
