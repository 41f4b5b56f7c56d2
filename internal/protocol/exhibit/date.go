package exhibit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says when the witnesses saw a part's batch. Every later certificate is for that batch too, so none is taken on the maker's word.

// date is exact, or else bounds, or nothing if it is withheld. Only sent gives both.
type date struct{ exact, earliest, latest time.Time }

func instant(unixNano int64) time.Time { return time.Unix(0, unixNano).UTC() }

// sent dates a frame, which left before the witnesses saw it, and no more than its round before. That is zero if unreported.
// The time that it claims may follow a wrong clock. So it stands alone only if it is near the witnesses', and beside bounds if it fits a long round.
func (d date) sent(claimed time.Time, round time.Duration) date {
	const slack = time.Duration(apart)
	from, to := cmp.Or(d.exact, d.earliest), cmp.Or(d.exact, d.latest)
	seen, known := cmp.Or(from, to), date{latest: to}
	if round > 0 && !from.IsZero() {
		known.earliest = from.Add(-round)
	}
	fits := !to.IsZero() && to.Sub(seen) <= slack && !claimed.Before(seen.Add(-round-slack)) && !claimed.After(to.Add(slack))
	switch narrow := to.Sub(known.earliest) <= slack && !known.earliest.IsZero(); {
	case fits && (narrow || seen.Sub(claimed) <= slack):
		return date{exact: claimed}
	case fits:
		known.exact = claimed
	case narrow && claimed.After(to):
		return date{exact: to}
	case narrow:
		return date{exact: known.earliest}
	}
	return known
}

// before moves back the times that are known.
func (d date) before(by time.Duration) date {
	for _, t := range []*time.Time{&d.exact, &d.earliest, &d.latest} {
		if !t.IsZero() {
			*t = t.Add(-by)
		}
	}
	return d
}

// Distance does not put witnesses' times further apart than this. One of them has a wrong clock, or was held up.
const apart = int64(time.Second)

// Dated reports whether the part's certificate says when the witnesses first saw its batch.
func (p *Part) Dated() bool {
	return p.ownCertificate() && p.Certificate.Latest()-p.Certificate.Time() <= apart
}

func (p *Part) ownCertificate() bool {
	return len(p.Headers) == 1 && p.Certificate.Epoch == p.Headers[0].Epoch
}

// NeedsOutlines reports whether a part that nothing dates must come with the outline of each later header's body.
// Exhibits that were made under the first rules have none.
func (p *Part) NeedsOutlines() bool { return wire.ExhibitOutlines.In(p.Headers[0].Rules) }

// date also reports whether the exhibit has all that a maker must give for it.
func (e *Exhibit) date(f *cluster.File, p *Part, settles map[sig.Hash]uint64) (_ date, proved bool) {
	if p.Dated() {
		return date{exact: instant(p.Certificate.Median())}, true
	}
	// A maker may leave out some witnesses, so these bound the middle time whatever the others would say.
	if seen, quorum := e.seen(f, p), f.At(p.Headers[0].Epoch).Shards[p.Headers[0].Shard].Quorum(); len(seen) >= quorum {
		least, most := seen[len(seen)-quorum], seen[quorum-1]
		backers := slices.DeleteFunc(slices.Clone(seen), func(t int64) bool { return t < least-apart || t > most+apart })
		if most-least <= int64(wire.ClocksAgree) && len(backers) >= quorum {
			return date{exact: instant(least)}, true
		}
		return date{earliest: instant(seen[0]), latest: instant(most)}, true
	}
	outlined := !p.NeedsOutlines() || !slices.ContainsFunc(p.Headers[1:], func(h wire.Header) bool {
		index, given := settles[h.Body]
		return !given || index >= p.Headers[0].Index
	})
	if outlined {
		return date{latest: instant(p.Certificate.Latest())}, true
	}
	// Only another shard's writes can put values into an outline.
	return date{}, len(f.Shards) > 1 && slices.Contains(e.Withheld, p.Headers[0].Index)
}

// seen returns the witnesses' times for a part's batch, ascending.
func (e *Exhibit) seen(f *cluster.File, p *Part) []int64 {
	first, times := p.Headers[0].Index, map[uint8]int64{}
	if p.ownCertificate() {
		for _, s := range p.Certificate.Signers {
			times[s.Witness] = s.Seen
		}
	}
	for i := range e.Times {
		t := &e.Times[i]
		if n := t.Last.Index - first; n < uint64(min(len(p.Headers), len(t.Batches))) && p.Headers[n].Position(f.ID) == t.Last {
			if seen := t.Batches[len(t.Batches)-1-int(n)].Seen; seen != 0 {
				times[t.Witness] = seen
			}
		}
	}
	return slices.Sorted(maps.Values(times))
}

// settles has, by each outlined body's hash, the batch whose certificate it logs, or zero.
func (e *Exhibit) settles() map[sig.Hash]uint64 {
	all := map[sig.Hash]uint64{}
	for i := range e.Outlines {
		var index uint64
		if s := e.Outlines[i].Rest.Settles; s != nil {
			index = s.Position.Index
		}
		all[e.Outlines[i].Hash()] = index
	}
	return all
}
