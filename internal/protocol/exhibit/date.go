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

// This file finds what the witnesses say of a part's batch, and dates a call by it. Every later certificate is for that batch too, so none is taken on the maker's word.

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

func (p *Part) ownCertificate() bool {
	return len(p.Headers) == 1 && p.Certificate.Epoch == p.Headers[0].Epoch
}

// NeedsOutlines reports whether a part that nothing dates must come with the outline of each later header's body.
// Exhibits that were made under the first rules have none.
func (p *Part) NeedsOutlines() bool { return wire.ExhibitOutlines.In(p.Headers[0].Rules) }

// date also reports whether the exhibit has all that a maker must give for it.
func (e *Exhibit) date(f *cluster.File, p *Part, times []wire.Times, settles map[sig.Hash]uint64, logs []logging) (_ When, proved bool) {
	first := &p.Headers[0]
	if when, ok := WhenHandled(p.handled(times), shardOf(f, first)); ok {
		for _, l := range logs {
			if l.settles >= first.Index {
				when.loggedIn(l.When)
			}
		}
		return when, true
	}
	outlined := !p.NeedsOutlines() || !slices.ContainsFunc(p.Headers[1:], func(h wire.Header) bool {
		index, given := settles[h.Body]
		return !given || index >= first.Index
	})
	if outlined {
		return When{SeenNoLaterThan: instant(p.Certificate.Latest())}, true
	}
	// Only another shard's writes can put values into an outline.
	return When{}, len(f.Shards) > 1 && slices.Contains(e.Withheld, first.Index)
}

func shardOf(f *cluster.File, h *wire.Header) *cluster.Shard { return &f.At(h.Epoch).Shards[h.Shard] }

// logging is a certified batch that has an earlier one's certificate.
type logging struct {
	When
	settles uint64
}

// loggings lists those that the exhibit outlines and dates.
func (e *Exhibit) loggings(f *cluster.File, times []wire.Times, settles map[sig.Hash]uint64) (all []logging) {
	for i := range e.Parts {
		for j := range e.Parts[i].Headers {
			h := e.Parts[i].Headers[j : j+1]
			if settles[h[0].Body] == 0 {
				continue
			}
			if when, ok := WhenHandled((&Part{Headers: h}).handled(times), shardOf(f, &h[0])); ok {
				all = append(all, logging{when, settles[h[0].Body]})
			}
		}
	}
	return all
}

// certifiedTimes returns the times that end at a batch of any part. A shard has one certified log, so they speak of that.
func (e *Exhibit) certifiedTimes(f *cluster.File) []wire.Times {
	certified := map[wire.Position]bool{}
	for i := range e.Parts {
		for j := range e.Parts[i].Headers {
			certified[e.Parts[i].Headers[j].Position(f.ID)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(e.Times), func(t wire.Times) bool { return !certified[t.Last] })
}

// handled returns what each witness says of a part's batch.
func (p *Part) handled(times []wire.Times) []wire.Handled {
	all := map[uint8]wire.Handled{}
	if p.ownCertificate() {
		for _, s := range p.Certificate.Signers {
			all[s.Witness] = wire.Handled{Seen: s.Seen}
		}
	}
	for i := range times {
		t := &times[i]
		if back := t.Last.Index - p.Headers[0].Index; back < uint64(len(t.Batches)) {
			if h := t.Batches[len(t.Batches)-1-int(back)]; h.Seen != 0 {
				all[t.Witness] = h
			}
		}
	}
	return slices.Collect(maps.Values(all))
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
