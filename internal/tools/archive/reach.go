package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file takes all shards to a past cut, from the archive's own states.

// The log is read this far past a moment, for the batches that a transfer under way cites and for clocks that were set near it.
const readPast = time.Minute

// Reach is follow.Reach from the nearest saved states. So the records that no later batch has a step on are the keeper's word.
func (a *Archive) Reach(ctx context.Context, target follow.Target) (_ *follow.Cut, err error) {
	if n := len(target.Cut.Shards); n != 0 && n != len(a.file.Shards) {
		return nil, fmt.Errorf("that cut is of another cluster, or was not copied whole: its shards are %d, and the archive's %d", n, len(a.file.Shards))
	}
	if a, err = a.WithUnlisted(ctx); err != nil {
		return nil, err
	}
	if target.Listed, err = a.Ends(); err != nil {
		return nil, err
	}
	ends := target.Listed
	target.NoWrites, target.AsStatements = true, !target.Until.IsZero()
	if !target.Cut.IsZero() {
		ends = nil
		for shard, mark := range target.Cut.Shards {
			ends = append(ends, min(mark.Batch, target.Listed[shard]))
		}
	}
	moment := target.Until
	if moment.IsZero() {
		moment = a.earliest(ctx, ends)
	}
	passes := make([]pass, len(ends))
	for shard := range passes {
		if passes[shard], err = a.passOf(uint16(shard), moment, ends[shard], !target.Until.IsZero()); err != nil {
			return nil, err
		}
	}
	load := func() ([]*ledger.Ledger, error) {
		ledgers := make([]*ledger.Ledger, len(passes))
		var group errgroup.Group
		for shard, p := range passes {
			group.Go(func() (err error) {
				ledgers[shard], err = a.base(uint16(shard), p.base)
				return err
			})
		}
		return ledgers, group.Wait()
	}
	cut, err := follow.Reach(ctx, a.file, load, nil, func(shard uint16, after uint64) (follow.Source, error) {
		source, err := a.Log(shard, after)
		if err != nil || target.Until.IsZero() {
			return source, err
		}
		return &justPast{Source: source, archive: a, moment: moment, through: passes[shard].through}, nil
	}, target)
	if errors.Is(err, follow.ErrTooEarly) {
		return nil, errors.New("the archive has no log from just before that time: it begins later, or has a gap there")
	}
	return cut, err
}

// earliest returns the time of the oldest of the shards' batches, as far as they can be read.
func (a *Archive) earliest(ctx context.Context, batches []uint64) (least time.Time) {
	for shard, batch := range batches {
		if s, err := a.stretchAfter(ctx, uint16(shard), max(batch, 1)-1); err == nil && (least.IsZero() || s.Latest(a.file).Before(least)) {
			least = s.Latest(a.file)
		}
	}
	return least
}

func (a *Archive) stretchAfter(ctx context.Context, shard uint16, batch uint64) (*follow.Stretch, error) {
	source := &reader{Archive: a, shard: shard, at: batch, last: 1<<64 - 1}
	defer source.close()
	return source.Next(ctx)
}

// pass is where a shard's log passes a moment, by the index: after the state at base, and at the latest in the span that ends with through.
type pass struct{ base, through uint64 }

// passOf starts before the log first passes a moment, in the run that has it or, unless timed, in the run that has the batch end.
func (a *Archive) passOf(shard uint16, moment time.Time, end uint64, timed bool) (p pass, _ error) {
	runs, err := a.index(shard)
	if err != nil {
		return p, err
	}
	runs = slices.DeleteFunc(runs, func(r run) bool { return r.Format == 0 })
	i := slices.IndexFunc(runs, func(r run) bool { return r.Last >= end || timed && !r.Time.Before(moment) })
	if i < 0 || runs[i].Base > end {
		return p, fmt.Errorf("the archive has no state of shard %d from before batch %d", shard, end+1)
	}
	early := func(s span) bool { return !s.Time.IsZero() && s.Time.Before(moment) && s.Base <= end }
	if timed && slices.ContainsFunc(runs[i+1:], func(r run) bool { return slices.ContainsFunc(r.Spans, early) }) {
		return p, fmt.Errorf("the log of shard %d passes that time again after a gap, since the clocks were set back; give a cut that `lockledger history` prints", shard)
	}
	p, first := pass{base: runs[i].Base}, true
	for n, s := range runs[i].Spans {
		if first = first && early(s); first {
			p.base = s.Base
		}
		if early(s) {
			if p.through = runs[i].Last; n+1 < len(runs[i].Spans) {
				p.through = runs[i].Spans[n+1].Base
			}
		}
	}
	return p, nil
}

// justPast ends a log once it is well past a moment, and no later span begins before that. A day of log would take hours to read.
type justPast struct {
	follow.Source
	archive *Archive
	moment  time.Time
	through uint64
	ended   bool
}

// Next implements follow.Source.
func (j *justPast) Next(ctx context.Context) (*follow.Stretch, error) {
	if j.ended {
		return nil, io.EOF
	}
	s, err := j.Source.Next(ctx)
	j.ended = err == nil && s.Settlement.Position.Index >= j.through && s.Latest(j.archive.file).Sub(j.moment) > readPast
	return s, err
}
