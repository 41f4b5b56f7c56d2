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

// date is exact, or else bounds.
type date struct{ exact, earliest, latest time.Time }

func instant(unixNano int64) time.Time { return time.Unix(0, unixNano).UTC() }

// sent returns a frame's send time, or if that is far off, the nearest within a round before the witnesses saw it.
func (d date) sent(claimed time.Time, round time.Duration) time.Time {
	from, to := cmp.Or(d.exact, d.earliest), cmp.Or(d.exact, d.latest)
	switch slack := time.Duration(apart); {
	case claimed.After(to.Add(slack)):
		return to
	case round > 0 && !from.IsZero() && claimed.Before(from.Add(-round-slack)):
		return from.Add(-round)
	}
	return claimed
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
func (p *Part) NeedsOutlines() bool { return p.Headers[0].Rules > wire.FirstRules }

// date also reports whether the exhibit has all that a maker must give for it.
func (e *Exhibit) date(f *cluster.File, p *Part, settles map[sig.Hash]uint64) (_ date, proved bool) {
	if p.Dated() {
		return date{exact: instant(p.Certificate.Median())}, true
	}
	// A maker may leave out some witnesses, so these bound the middle time whatever the others would say.
	if seen, quorum := e.seen(f, p), f.Shards[p.Headers[0].Shard].Quorum(); len(seen) >= quorum {
		least, most := seen[len(seen)-quorum], seen[quorum-1]
		backers := slices.DeleteFunc(slices.Clone(seen), func(t int64) bool { return t < least-apart || t > most+apart })
		if most-least <= int64(wire.ClocksAgree) && len(backers) >= quorum {
			return date{exact: instant(least)}, true
		}
		return date{earliest: instant(seen[0]), latest: instant(most)}, true
	}
	return date{latest: instant(p.Certificate.Latest())}, !p.NeedsOutlines() || !slices.ContainsFunc(p.Headers[1:], func(h wire.Header) bool {
		index, outlined := settles[h.Body]
		return !outlined || index >= p.Headers[0].Index
	})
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
