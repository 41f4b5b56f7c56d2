package service

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds what a majority of witnesses agrees on. More statements never make it find less,
// so nobody gains a second by leaving one out.

// Record is what some statements show together.
type Record struct {
	// Vouched has, for each shard, the seconds in which a majority of its witnesses were fit and heard each other.
	Vouched []Seconds
	// Outages are the times of that kind in which no coordinator served, by shard and then by time.
	Outages []Outage
	// Convictions are those that a majority of some shard's witnesses have seen together, in order of time.
	Convictions []Conviction
	// Undated are the others that a majority has stated. Each is as certain, but may be older than its time.
	Undated []Conviction
}

// Outage is a time in which a shard was not served.
type Outage struct {
	Millis
	Shard       uint16
	Coordinator sig.PublicKey // that led or was called on to lead, if a majority name the same one
}

// Unserved returns the time in which any shard was not served.
func (r *Record) Unserved() Times { return r.UnservedBy(func(*Outage) bool { return true }) }

// UnservedBy is Unserved for some of the outages.
func (r *Record) UnservedBy(which func(*Outage) bool) Times {
	var ranges []Millis
	for i := range r.Outages {
		if o := &r.Outages[i]; which(o) {
			ranges = append(ranges, o.Millis)
		}
	}
	return TimesOf(ranges)
}

// jury is the witnesses of one shard in one set.
type jury struct {
	shard uint16
	set   uint32
}

// Judge takes statements that have passed Check.
func Judge(f *cluster.File, statements []*Statement) *Record {
	juries := map[jury][]*Statement{}
	for _, s := range statements {
		juries[jury{s.Shard, s.Set}] = append(juries[jury{s.Shard, s.Set}], s)
	}
	r, dated, stated := new(Record), firstSeen{}, firstSeen{}
	vouched := make([][]Millis, len(f.Shards))
	for _, j := range slices.SortedFunc(maps.Keys(juries), func(a, b jury) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.set, b.set)) }) {
		file := f.OfSet(j.set)
		sweep(juries[j], func(during Millis, said []word) {
			if r.judge(file, j.shard, during, said) {
				vouched[j.shard] = append(vouched[j.shard], during)
			}
		})
		all, present := sightings(juries[j]), &file.Shards[j.shard]
		stated.note(all, present.Quorum(), LastSecond)
		for earlier := range file.Line {
			if set, then := earlier.Set(), &earlier.Shards[j.shard]; set == j.set || wire.AgreedConvictionDates.In(earlier.MaxRules()) {
				dated.note(slices.DeleteFunc(slices.Clone(all), func(c sighting) bool {
					return c.Epoch.Set() != set || !slices.ContainsFunc(then.Witnesses, func(n cluster.Node) bool { return n.Key == present.Witnesses[c.witness].Key })
				}), then.Quorum(), SeenTogether)
			}
		}
	}
	for _, times := range vouched {
		r.Vouched = append(r.Vouched, TimesOf(times).Whole())
	}
	for accusation := range dated {
		delete(stated, accusation)
	}
	r.Convictions, r.Undated = dated.sorted(f), stated.sorted(f)
	return r
}

// word is a span, with who has signed it.
type word struct {
	Span
	witness uint8
}

// sweep calls each, in order, for every time within which no span begins or ends.
func sweep(statements []*Statement, each func(Millis, []word)) {
	var words, open []word
	var edges []int64
	for _, s := range statements {
		for _, p := range s.Spans {
			words, edges = append(words, word{p, s.Witness}), append(edges, p.From, p.To)
		}
	}
	slices.SortFunc(words, func(a, b word) int { return cmp.Compare(a.From, b.From) })
	slices.Sort(edges)
	for edges = slices.Compact(edges); len(edges) > 1; edges = edges[1:] {
		open = slices.DeleteFunc(open, func(w word) bool { return w.To <= edges[0] })
		for ; len(words) > 0 && words[0].From == edges[0]; words = words[1:] {
			open = append(open, words[0])
		}
		each(Millis{edges[0], edges[1]}, open)
	}
}

// judge notes an outage, if it was one, and reports whether a majority vouches for the time.
func (r *Record) judge(f *cluster.File, shard uint16, during Millis, said []word) bool {
	var fit, unserved hearing
	var named [NoLeader + 1]uint16 // by whom
	for _, w := range said {
		if fit[w.witness] |= w.Heard; !w.Served {
			unserved[w.witness] |= w.Heard
			named[w.Leader] |= 1 << w.witness
		}
	}
	const anybody = 1<<cluster.MaxWitnesses - 1
	quorum := f.Shards[shard].Quorum()
	if !unserved.meet(quorum, anybody) {
		return fit.meet(quorum, anybody)
	}
	o := Outage{Millis: during, Shard: shard}
	for n, c := range f.Coordinators {
		if bits.OnesCount16(named[n]) >= quorum {
			o.Coordinator = c.Key
			break
		}
	}
	if n := len(r.Outages); n > 0 {
		if last := &r.Outages[n-1]; last.Shard == shard && last.Coordinator == o.Coordinator && last.To == o.From {
			last.To = o.To
			return true
		}
	}
	r.Outages = append(r.Outages, o)
	return true
}

// hearing has, for each witness, a bit for each that it heard.
type hearing [cluster.MaxWitnesses]uint16

// meet reports whether so many of some witnesses all heard each other.
func (h *hearing) meet(needed int, among uint16) bool {
	for needed > 0 && bits.OnesCount16(among) >= needed {
		n := bits.TrailingZeros16(among)
		among &^= 1 << n
		var mutual uint16
		for other, heard := range h {
			mutual |= heard >> n & 1 << other
		}
		if h.meet(needed-1, among&mutual&h[n]) {
			return true
		}
	}
	return needed == 0
}

// SeenTogether is within how many seconds a majority must have seen a conviction to date it.
//
// A witness that is new or has refilled states old convictions again, and a claim with only such statements would move them
// into its period. So a majority of the witnesses of a conviction's own epoch must have seen it together.
// If they agreed on dates in that epoch, they may sign it under a later set.
const SeenTogether = 60

type sighting struct {
	Conviction
	witness uint8
}

// sightings are in order of time.
func sightings(statements []*Statement) (all []sighting) {
	for _, s := range statements {
		for _, c := range s.Convictions {
			all = append(all, sighting{c, s.Witness})
		}
	}
	slices.SortFunc(all, func(a, b sighting) int { return cmp.Compare(a.Seen, b.Seen) })
	return all
}

// firstSeen has the earliest time by which any jury's majority had seen each conviction.
type firstSeen map[evidence.Accusation]int64

// note takes one jury's sightings. A majority's must lie within so many seconds.
func (convicted firstSeen) note(all []sighting, quorum int, within int64) {
	recent := map[evidence.Accusation][]sighting{} // one for each witness
	for _, c := range all {
		others := slices.DeleteFunc(recent[c.Accusation], func(old sighting) bool { return old.witness == c.witness || c.Seen-old.Seen > within })
		recent[c.Accusation] = append(others, c)
		if first, known := convicted[c.Accusation]; len(others)+1 >= quorum && (!known || c.Seen < first) {
			convicted[c.Accusation] = c.Seen
		}
	}
}

func (convicted firstSeen) sorted(f *cluster.File) (all []Conviction) {
	for accusation, seen := range convicted {
		all = append(all, Conviction{accusation, seen})
	}
	slices.SortFunc(all, func(a, b Conviction) int {
		return cmp.Or(cmp.Compare(a.Seen, b.Seen), cmp.Compare(a.Name(f.ID), b.Name(f.ID)))
	})
	return all
}
