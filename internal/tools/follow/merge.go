package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file finds the cut before a batch. It puts the batches of all shards in one order: each after all that it
// cites, and otherwise by time. Every start of that order has each transfer whole, whatever the clocks say.

// A cite of a batch that is further ahead counts as false, which bounds what a lying worker can make a merge hold.
// A restore checks its cut without this bound.
const maxLookAhead = 1 << 21

// BatchID names a batch of a shard.
type BatchID struct {
	Shard uint16
	Batch uint64
}

// CutBefore is the cut that ends just before a batch.
type CutBefore struct {
	BatchID
	When // of the batch
	feed.CutID
}

// outline is what a merge keeps of a batch.
type outline struct {
	index      uint64
	prev, hash sig.Hash
	when       span
	cites      []cite
}

// reel is one shard's share of a merge.
type reel struct {
	scan  *scan
	ahead []outline
	end   error   // why no more can be read
	whole bool    // that counts as the end of the log
	last  outline // that was taken, or the batch that the reel starts after
}

// read adds a batch to those ahead.
func (r *reel) read(ctx context.Context) bool {
	if r.end != nil {
		return false
	}
	b, err := r.scan.next(ctx)
	if r.end = err; err == nil {
		r.ahead = append(r.ahead, outline{b.Header.Index, b.Header.Prev, b.Position.Hash, b.span, b.cites(r.scan.file)})
	}
	return err == nil
}

// head returns the next batch, or nil.
func (r *reel) head(ctx context.Context) *outline {
	if len(r.ahead) == 0 && !r.read(ctx) {
		return nil
	}
	return &r.ahead[0]
}

// owes reports whether a cite is true, and of a batch that has yet to be taken.
func (r *reel) owes(ctx context.Context, c cite) bool {
	head := r.head(ctx)
	if head == nil || c.Index < head.index || c.Index-head.index > maxLookAhead {
		return false
	}
	for r.ahead[len(r.ahead)-1].index < c.Index {
		if !r.read(ctx) {
			return false
		}
	}
	i, found := slices.BinarySearchFunc(r.ahead, c.Index, func(b outline, index uint64) int { return cmp.Compare(b.index, index) })
	return found && r.ahead[i].hash == c.Hash
}

// setBack reports whether the clocks were set back before the next batch, which must exist.
func (r *reel) setBack() bool { return r.ahead[0].when.earliest < r.last.when.earliest-apart }

// due is the time by which the next batch is ordered. After clocks are set back, it waits for the other shards to reach that step.
func (r *reel) due() int64 {
	if r.setBack() {
		return r.last.when.earliest + longStep
	}
	return r.ahead[0].when.earliest
}

// mark is where the shard stands, when the merge has come to a time. That is unknown before its log starts, in a gap, and after what can be read, unless the log truly ends there.
func (r *reel) mark(ctx context.Context, at int64) (_ feed.Mark, known bool) {
	if head := r.head(ctx); head != nil {
		return feed.MarkOf(r.last.index, r.last.hash), head.prev == r.last.hash
	}
	return feed.MarkOf(r.last.index, r.last.hash), r.last.index != 0 && (r.last.when.earliest == at || r.whole || errors.Is(r.end, errEnd))
}

type merge struct {
	reels  []*reel
	wanted map[BatchID]bool
	found  []CutBefore
}

// cutsBefore returns the cuts before the batches, in the merge's order. It leaves out those for which a shard's log is missing.
func cutsBefore(ctx context.Context, reels []*reel, batches []BatchID) ([]CutBefore, error) {
	m := &merge{reels: reels, wanted: map[BatchID]bool{}}
	for _, b := range batches {
		m.wanted[b] = true
	}
	for len(m.wanted) > 0 {
		running := slices.DeleteFunc(slices.Clone(reels), func(r *reel) bool { return r.head(ctx) == nil })
		if len(running) == 0 {
			break
		}
		first := slices.MinFunc(running, func(a, b *reel) int { return cmp.Compare(a.due(), b.due()) })
		if !first.setBack() {
			m.take(ctx, first)
			continue
		}
		for _, r := range running { // all that wait at such a step pass it together
			if r.head(ctx) != nil && r.setBack() {
				m.take(ctx, r)
			}
		}
	}
	return m.found, context.Cause(ctx)
}

// take moves a shard on by one batch, after the batches that it cites. Digests rule out a cycle.
func (m *merge) take(ctx context.Context, r *reel) {
	b := r.ahead[0]
	for _, c := range b.cites {
		if other := m.reels[c.shard]; other.owes(ctx, c) {
			for other.last.index < c.Index {
				m.take(ctx, other)
			}
		}
	}
	if id := (BatchID{r.scan.shard, b.index}); m.wanted[id] {
		delete(m.wanted, id)
		r.last.index, r.last.hash = b.index-1, b.prev // its own shard needs no earlier log
		if cut := m.cut(ctx, b.when.earliest); !cut.IsZero() {
			m.found = append(m.found, CutBefore{id, b.when.when(), cut})
		}
	}
	r.last, r.ahead = b, r.ahead[1:]
}

func (m *merge) cut(ctx context.Context, at int64) (id feed.CutID) {
	for _, r := range m.reels {
		mark, known := r.mark(ctx, at)
		if !known {
			return feed.CutID{}
		}
		id.Shards = append(id.Shards, mark)
	}
	return id
}

// CutsBefore reads every shard's log up to the batches, without replaying it, and returns the cut before each.
// A batch has none if another shard's log from then cannot be read.
func (s Scope) CutsBefore(ctx context.Context, batches []BatchID) ([]CutBefore, error) {
	var reels []*reel
	for shard := range uint16(len(s.File.Shards)) {
		source, stop := s.source(ctx, shard)
		defer stop()
		reels = append(reels, newReel(s.File, shard, source))
	}
	return cutsBefore(ctx, reels, batches)
}

func newReel(file *cluster.File, shard uint16, source Source) *reel {
	r := &reel{scan: newScan(file, shard, source, 0, 0)}
	r.scan.gaps = true
	return r
}
