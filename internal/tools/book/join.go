package book

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file joins the shards' parts of a transfer. One shard decides it, and the others write a round or a whole outage later.

// The parts of a transfer are first looked for this near to each other.
const usuallyWithin = int64(2 * time.Second)

var errFound = errors.New("nothing more is wanted")

// transfer is a commit with its parts in other shards.
type transfer struct {
	own    *commit
	home   *commit // which is own, unless that is pinned
	others []*commit
	// partial is set if a part was not found.
	partial bool
}

// decided bounds the time of its decision. That of a pin lies between its grant and its write.
func (m *commit) decided() books.When {
	if !m.pinned {
		return m.when
	}
	return books.When{Earliest: min(m.since, m.when.Earliest), Latest: m.when.Latest}
}

// when is that of the decision, as far as it is known.
func (t *transfer) when() books.When {
	switch {
	case t.home == nil:
		return t.own.decided().Settled()
	case t.home.when.Earliest < t.own.when.Earliest: // or else the home's clocks are ahead
		return t.home.when.Settled()
	}
	return t.own.when.Settled()
}

// bare makes the line of a write of one of the parts, without the commit's ids.
func (t *transfer) bare(part *commit, w *books.Write) *books.Line {
	return &books.Line{Write: *w, When: t.when(), Key: part.key, Partial: t.partial, Place: part.place, Seal: part.seal}
}

// line is bare with the ids.
func (t *transfer) line(part *commit, w *books.Write) *books.Line {
	l := t.bare(part, w)
	l.Spent = part.ids()
	for _, other := range append([]*commit{t.own}, t.others...) {
		for _, id := range other.ids() {
			if other != part {
				l.Elsewhere = append(l.Elsewhere, id.Name)
			}
		}
	}
	return l
}

// join takes commits of one shard.
func (r *Reader) join(ctx context.Context, commits []*commit) ([]transfer, error) {
	all, homes, legs := make([]transfer, len(commits)), map[string]books.When{}, map[string]books.When{}
	if !slices.ContainsFunc(commits, func(m *commit) bool { return len(m.legs) > 0 }) {
		for i, m := range commits {
			all[i] = transfer{own: m, home: m}
		}
		return all, nil
	}
	shard := int(commits[0].seal.Batch().Shard)
	for _, m := range commits {
		if m.pinned {
			homes[string(m.legs[0][:])] = books.When{Earliest: cmp.Or(m.since, m.when.Earliest), Latest: m.when.Latest}
		}
	}
	found, err := r.findLegs(ctx, homes, theirHomes, func(n int) bool { return n != shard })
	if err != nil {
		return nil, err
	}
	for i, m := range commits {
		t := transfer{own: m, home: m}
		if m.pinned {
			if t.home = found[string(m.legs[0][:])]; t.home != nil {
				t.others = []*commit{t.home}
			}
		}
		if all[i] = t; t.home != nil {
			for _, leg := range t.home.legs {
				if !m.pinned || leg != m.legs[0] {
					legs[string(leg[:])] = t.home.when
				}
			}
		}
	}
	if found, err = r.findLegs(ctx, legs, theirPins, func(n int) bool { return n != shard }); err != nil {
		return nil, err
	}
	for i := range all {
		t := &all[i]
		if t.partial = t.home == nil; t.partial {
			continue
		}
		for _, leg := range t.home.legs {
			if part := found[string(leg[:])]; part != nil && (!t.own.pinned || leg != t.own.legs[0]) {
				t.others = append(t.others, part)
			} else if !t.own.pinned || leg != t.own.legs[0] {
				t.partial = true
			}
		}
	}
	return all, nil
}

// sought is what findLegs looks for.
type sought int

const (
	theirHomes  sought = iota // which are no later
	theirPins                 // which are no earlier
	anyDecision               // the homes that there are at those times
)

// findLegs looks in some shards for the other ends of legs that are from about some times.
// It looks at those times first, then in all of the book, and then further and further away in other log.
func (r *Reader) findLegs(ctx context.Context, legs map[string]books.When, what sought, in func(shard int) bool) (map[string]*commit, error) {
	found := map[string]*commit{}
	if len(legs) == 0 {
		return found, nil
	}
	around := books.When{Earliest: math.MaxInt64}
	for _, w := range legs {
		around = books.When{Earliest: min(around.Earliest, w.Earliest), Latest: max(around.Latest, w.Latest)}
	}
	var near, far []piece
	for shard := range r.Archive.File().Shards {
		if !in(shard) {
			continue
		}
		pieces, err := r.pieces(uint16(shard))
		if err != nil {
			return nil, err
		}
		first, end := r.overlapping(ctx, pieces, books.Period{From: around.Earliest - usuallyWithin, To: around.Latest + usuallyWithin})
		near = append(near, pieces[first:end]...)
		for i, p := range pieces {
			if p.booked != nil || i == end || i < first && what == theirHomes || i > end && what == theirPins {
				far = append(far, p)
			}
		}
	}
	slices.SortStableFunc(near, byKind)
	slices.SortStableFunc(far, func(a, b piece) int {
		return cmp.Or(byKind(a, b), cmp.Compare(distance(a.times, around), distance(b.times, around)))
	})
	var mu sync.Mutex // look runs ahead of the loop
	wanted := maps.Clone(legs)
	for round, pieces := range [][]piece{near, far} {
		s := search{keys: map[string]bool{}}
		for leg := range wanted {
			s.keys[leg] = true
		}
		look := func(v *volume) (commits []*commit, _ error) {
			for leg := range s.keys {
				if round == 0 && distance(v.times, legs[leg]) > usuallyWithin && v.booked {
					continue
				}
				mu.Lock()
				_, still := wanted[leg]
				mu.Unlock()
				if still {
					some, err := v.all(leg)
					if commits = append(commits, some...); err != nil {
						return nil, err
					}
				}
			}
			return commits, nil
		}
		each := func(_ *volume, commits []*commit) error {
			mu.Lock()
			defer mu.Unlock()
			for _, m := range commits {
				for _, leg := range m.legs {
					if _, still := wanted[string(leg[:])]; still && m.pinned == (what == theirPins) {
						found[string(leg[:])] = m
						delete(wanted, string(leg[:]))
					}
				}
			}
			if len(wanted) == 0 {
				return errFound
			}
			return nil
		}
		if err := bookedFirst(ctx, r, pieces, s, look, each); errors.Is(err, errFound) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return found, nil
}

func byKind(a, b piece) int {
	if (a.booked == nil) == (b.booked == nil) {
		return 0
	} else if a.booked == nil {
		return 1
	}
	return -1
}

// bookedFirst is volumes, for pieces that are sorted byKind. It starts no replay while the book may have the answer.
func bookedFirst[T any](ctx context.Context, r *Reader, pieces []piece, s search, look func(*volume) (T, error), each func(*volume, T) error) error {
	booked := slices.IndexFunc(append(slices.Clip(pieces), piece{}), func(p piece) bool { return p.booked == nil })
	if err := volumes(ctx, r, pieces[:booked], s, look, each); err != nil {
		return err
	}
	return volumes(ctx, r, pieces[booked:], s, look, each)
}

// distance takes a piece that has no end for one that goes on.
func distance(a, b books.When) int64 {
	return max(a.Earliest-b.Latest, b.Earliest-cmp.Or(a.Latest, b.Earliest), 0)
}

// overlapping returns the pieces from the first that may reach into a period to the last that is known to begin before its end.
// The one after may do so too, if it has no volume.
func (r *Reader) overlapping(ctx context.Context, pieces []piece, p books.Period) (first, end int) {
	for first < len(pieces) && pieces[first].endsBefore(p.From) {
		first++
	}
	// The index only says where to look. Log is left out once a batch's own time bears that out.
	before := func(of piece, batch uint64) bool {
		t, err := r.Archive.TimeOf(ctx, of.shard, batch)
		return err == nil && t.UnixNano() < p.From
	}
	for ; first > 0 && pieces[first-1].booked == nil; first-- {
		next, last := pieces[min(first, len(pieces)-1)], pieces[first-1]
		if first < len(pieces) && (next.booked != nil && next.times.Earliest < p.From || before(next, next.First)) || before(last, last.Last) {
			break
		}
	}
	for end = len(pieces); end > first+1 && p.EndsBy(pieces[end-1].times.Earliest-int64(wire.ClocksAgree)); {
		end--
	}
	return first, end
}
