package follow

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file dates batches. A batch's time is the middle one of the times at which its witnesses saw it,
// or a range where missing or disagreeing times leave that open. No clock is corrected.
// docs/audit.md has the rule: of any majority one clock is right, and any witness may be late.

const (
	near = int64(wire.ClocksAgree)
	// Distance keeps the times of witnesses with right clocks no further apart.
	apart = int64(books.Apart)
	// A longer step from one batch to the next is an outage or a jump of the clocks.
	longStep = int64(time.Second)
)

// When bounds the time at which the witnesses saw a batch. The two ends differ if a witness's time is missing, or no majority agrees.
type When struct{ Earliest, Latest time.Time }

// Nanos is the form that a book keeps.
func (w When) Nanos() books.When {
	return books.When{Earliest: w.Earliest.UnixNano(), Latest: w.Latest.UnixNano()}
}

// isFrom reports whether a statement that ends at a moment leaves out what has this time.
func (w When) isFrom(moment time.Time) bool { return w.Nanos().Date() >= nanos(moment) }

// span is a When in Unix nanoseconds. Zero is unknown.
type span struct{ earliest, latest int64 }

func between(a, b int64) span { return span{min(a, b), max(a, b)} }
func (s span) width() int64   { return s.latest - s.earliest }
func (s span) when() When     { return When{time.Unix(0, s.earliest).UTC(), time.Unix(0, s.latest).UTC()} }

func (s span) date() int64 { return books.When{Earliest: s.earliest, Latest: s.latest}.Date() }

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
	// If the clocks were right, it was not acknowledged before unacknowledged, and had been sent by sentBy.
	// Where times are missing, these can lie on the wrong side of its date.
	unacknowledged, sentBy int64
}

// lowest returns the least time that is not well before a batch was sent, which would show a wrong clock.
// Of a certificate's signers one has a right clock, so the certificate is no older than that.
func (times clocks) lowest(sent int64) int64 {
	sorted := slices.Sorted(maps.Values(times))
	i, _ := slices.BinarySearch(sorted, sent-near)
	return sorted[i%len(sorted)] // if all are wrong, the clocks were set back
}

// dater dates one shard's stretches, in order.
type dater struct {
	before int64 // the earliest time of the last certified batch, or zero
	// floors has one for each logged certificate, back to the last that binds a batch whose own is still to come.
	floors []floor
}

// floor says that no batch from an index on was sent before a time, since that one logs a certificate which is no older.
type floor struct {
	from uint64
	time int64
}

func newDater(before int64) *dater { return &dater{before: before} }

func (d *dater) date(s *Stretch, quorum quorums) []dated {
	all, from := s.times(), 0
	for i := range all {
		d.raise(s.Batches[i])
		if b := &all[i]; b.signers != nil && len(b.times) >= quorum(b.set) {
			b.span = d.certified(b, s.Batches[i].Position.Index, quorum(b.set))
			b.unacknowledged, b.sentBy = b.latest, b.earliest
			d.fill(all[from:i], b.span, from == 0, quorum)
			d.before, from = b.earliest, i+1
		}
	}
	d.fill(all[from:], span{}, from == 0, quorum) // only a log's tail has no certificate after it
	return all
}

// sent returns a time before which a batch was not sent, or zero.
func (d *dater) sent(index uint64) (t int64) {
	for _, f := range d.floors {
		if f.from <= index {
			t = f.time
		}
	}
	return t
}

// raise adds the floor that a batch's logged certificate gives.
func (d *dater) raise(b *replica.Batch) {
	settles := b.Parsed.Settles
	if settles == nil {
		return
	}
	for len(d.floors) > 1 && d.floors[1].from <= settles.Position.Index {
		d.floors = d.floors[1:]
	}
	if signers := signedBy(settles); len(signers) > 0 {
		d.floors = append(d.floors, floor{b.Position.Index, signers.lowest(d.sent(settles.Position.Index))})
	}
}

// certified dates a batch by its middle time. A witness that gets a batch late may give that time, or agree with a fast clock.
// So the range starts at the earliest signer's, unless the order of the log shows that clock to be slow.
func (d *dater) certified(b *dated, index uint64, quorum int) span {
	middle, _ := b.times.middle(quorum)
	if middle.latest < d.sent(index)-near { // most clocks were set back, or were wrong before
		d.floors = nil
	}
	signers := clocks{}
	for _, n := range b.signers {
		signers[n] = b.times[n]
	}
	if first := signers.lowest(d.sent(index)); first < middle.earliest-near {
		middle.earliest = first
	}
	return middle
}

// fill dates the batches between the last certified one and the next, which bound their times.
//
// Readers begin at different stretches, and so know more or less of what came before those that open one. That
// must not move a date: a statement and an export both go by that. See journal/bugs/statement-differs-from-export.md.
func (d *dater) fill(batches []dated, next span, opening bool, quorumOf quorums) {
	before := cmp.Or(d.before, next.earliest)
	if next != (span{}) && before <= next.latest+near {
		before = min(before, next.latest)
	}
	bounds := between(before, cmp.Or(next.latest, before))
	for i := range batches {
		b, quorum := &batches[i], quorumOf(batches[i].set)
		b.unacknowledged, b.sentBy = min(d.before, bounds.earliest), cmp.Or(next.earliest, bounds.latest)
		if b.span = bounds; len(b.times) == 0 || next.width() > apart && len(b.times) < quorum {
			continue
		}
		own, agreed := b.times.middle(min(quorum, len(b.times)))
		if len(b.times) >= quorum {
			b.unacknowledged = max(b.unacknowledged, own.earliest)
		}
		if !agreed {
			own.earliest = b.times.least()
		}
		if d.before == 0 {
			b.earliest = min(cmp.Or(b.earliest, own.earliest), own.earliest)
		}
		switch {
		case len(b.times) < quorum: // the middle one is missing, and may be a little later
			if own.latest += near; next == (span{}) {
				b.latest = max(b.latest, own.latest)
			}
			if own.latest >= b.earliest-near {
				b.latest = min(b.latest, own.latest)
			}
		case next == (span{}) || own.earliest > next.latest+near: // the log ends, or the clocks were set back
			b.latest = own.latest
		default:
			b.latest = min(own.latest, next.latest)
		}
		b.sentBy = min(own.earliest, cmp.Or(next.earliest, own.earliest))
		if opening {
			b.earliest = b.sentBy
		} else if own.earliest <= b.latest+near {
			b.earliest = max(b.earliest, b.sentBy)
		}
		b.earliest = min(b.earliest, b.latest)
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
