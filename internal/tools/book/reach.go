package book

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file works out how much of the log an answer has seen, for a statement and a job alike.

// course follows a reader through one shard's log, for one record or id.
type course struct {
	*Reader
	books.Question
	books.Reach

	next uint64 // the batch after those that it has passed
	open []pin  // of the record, after that
	// pinsUnknown is set if the last volume was merged with later ones meanwhile.
	pinsUnknown bool
}

func (r *Reader) course(q books.Question) course {
	return course{Reader: r, Question: q, Reach: books.Reach{Shard: r.Archive.File().ShardOf([]byte(q.Name))}, next: 1}
}

// enter notes a gap before some batches, if it may hide a write of the period, and reports whether it has.
// A restored log has no batch 1, so all time before the restore is a gap.
func (c *course) enter(first uint64, times books.When) bool {
	gap := books.When{Latest: cmp.Or(times.Earliest, times.Latest, time.Now().UnixNano())}
	if c.next > 1 {
		gap.Earliest = max(c.settled(), 1)
	}
	if first <= c.next || !c.Overlaps(gap) {
		return false
	}
	c.Gaps = append(c.Gaps, gap)
	return true
}

// skip passes a piece that has nothing for the question.
func (c *course) skip(p piece) {
	c.next, c.Mark, c.Time, c.open = p.Last+1, feed.Mark{Batch: p.Last}, p.times.Latest, nil
}

// leave passes a volume that has been read.
func (c *course) leave(v *volume) error {
	c.next, c.Mark, c.Time = v.asked.Last+1, v.tip, v.end
	if c.pinsUnknown = v.asked.Last < v.Last; c.pinsUnknown {
		c.Mark, c.Time = feed.Mark{Batch: v.asked.Last}, v.times.Earliest
	}
	if len(c.Archive.File().Shards) == 1 {
		return nil
	}
	open, err := v.openPins()
	c.open = slices.DeleteFunc(open, func(p pin) bool {
		return !slices.ContainsFunc(p.names, func(name []byte) bool { return bytes.Equal(name, []byte(c.Name)) })
	})
	return err
}

// settled is the earliest that a later write can be dated.
func (c *course) settled() int64 {
	t := c.Time
	for _, p := range c.open {
		t = min(t, p.since)
	}
	return t
}

// end completes the reach.
func (c *course) end(ctx context.Context) error {
	c.Current = c.hasPresent(c.Shard, c.next-1) && !c.pinsUnknown
	err := c.settlePins(ctx)
	c.Current = c.Current || c.asked != 0 && c.Time >= c.asked
	c.Stopped = c.Member == nil && !c.OnlyBook && c.asked == 0
	return err
}

// settlePins takes the reach back to before a decision whose write is yet to come, or to where a home's log breaks off.
func (c *course) settlePins(ctx context.Context) (err error) {
	legs, until := map[string]books.When{}, c.Time
	if c.Current {
		until = max(until, time.Now().UnixNano())
	}
	for _, p := range c.open {
		if !c.EndsBy(p.since - int64(wire.ClocksAgree)) {
			legs[string(p.leg[:])] = books.When{Earliest: max(p.since, c.From), Latest: until}
		}
	}
	if len(legs) == 0 {
		return nil
	}
	// They are listed first, since the search may not see what is added later.
	homes := map[uint16][]piece{}
	for shard := range uint16(len(c.Archive.File().Shards)) {
		if shard != c.Shard && err == nil {
			homes[shard], err = c.pieces(shard)
		}
	}
	if err != nil {
		return err
	}
	decided, err := c.findLegs(ctx, legs, anyDecision, func(shard int) bool { return shard != int(c.Shard) })
	if err != nil {
		return err
	}
	pinned := c.settled()
	for _, home := range decided {
		batch := home.seal.Batch()
		afterQuestion := c.hasPresent(batch.Shard, batch.Index-1)
		c.Time, c.Current = min(c.Time, home.when.Earliest), c.Current && afterQuestion
	}
	if len(decided) == len(legs) {
		return nil
	}
	for shard, pieces := range homes {
		last, err := c.unbroken(ctx, pieces, max(pinned, c.From))
		if err != nil {
			return err
		}
		c.Time, c.Current = min(c.Time, max(last.end, pinned)), c.Current && c.hasPresent(shard, last.Last)
	}
	return nil
}

// unbroken returns the last batch and its time, of the log that goes on from a time without a gap. The pieces must have been searched.
func (r *Reader) unbroken(ctx context.Context, pieces []piece, from int64) (last footer, _ error) {
	var reached *piece
	for i, p := range pieces {
		if p.live() {
			r.mu.Lock()
			replayed := r.live[p.shard]
			r.mu.Unlock()
			if p.First == last.Last+1 && replayed.First == p.First || replayed.First != 0 && replayed.times.Earliest < from {
				return replayed, nil
			}
			break
		} else if p.First != last.Last+1 && cmp.Or(p.times.Earliest, from) >= from {
			break
		}
		last.Last, reached = p.Last, &pieces[i]
	}
	if reached == nil {
		return last, nil
	} else if reached.booked == nil {
		end, err := r.Archive.TimeOf(ctx, reached.shard, reached.Last)
		last.end = end.UnixNano()
		return last, err
	}
	opened, err := r.open(ctx, *reached, search{})
	defer closeAll(opened)
	if len(opened) == 0 {
		return footer{}, err
	} else if last.end = opened[0].end; opened[0].Last > last.Last {
		last.end = opened[0].times.Earliest
	}
	return last, nil
}
