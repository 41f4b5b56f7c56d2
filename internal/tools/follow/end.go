package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file finds the last cut in an archive. Each shard's log ends at a moment of its own, so one may have half of a transfer
// that another never got. It is taken back to before its first batch that cites a missing one, and so on until none does.
// That cut is whole. halves.go then adds what it has left out without need.

// To judge a cut that was once the last, this many batches after it are read, or ten seconds at the least. They may
// show that a job was refused, or a cite false. All of them would take memory for every transfer since.
const pastEnd = 10_000

// End is how one shard's archive ends, and how much of it the last cut keeps.
type End struct {
	Last uint64 // the last batch that can be read, without a gap from the backup
	// Needs is the batch outside the cut on which the first dropped one depends. It is nil if the cut keeps Last.
	Needs *BatchID

	keep feed.Mark
	most feed.Mark // that it may keep
	time time.Time // of Last, at the earliest
	why  error     // no more can be read
}

func cutOf(ends []End) (cut feed.CutID) {
	for _, e := range ends {
		cut.Shards = append(cut.Shards, e.keep)
	}
	cut.AtEnd = len(ends) > 1
	return cut
}

func sameCut(a, b []End) bool { return slices.Equal(cutOf(a).Shards, cutOf(b).Shards) }

// findEnd returns how the last cut ends in each shard. byClocks keeps more if only the witnesses' times show a cite to be false.
// If within is set, no shard goes beyond its mark there.
func (t *tracks) findEnd(ctx context.Context, within []feed.Mark) (sure, byClocks []End, _ error) {
	ends, err := t.endByCites(ctx, within)
	if err != nil || !slices.ContainsFunc(ends, func(e End) bool { return e.Needs != nil }) {
		return ends, ends, err
	}
	all, err := t.readTails(ctx, ends)
	if _, broken := errors.AsType[*Fault](err); broken { // a restore may still end before that batch
		return ends, ends, nil
	} else if err != nil {
		return nil, nil, err
	}
	return all.extend(ends, false), all.extend(ends, true), nil
}

// endByCites finds the last cut that has all that it cites.
func (t *tracks) endByCites(ctx context.Context, within []feed.Mark) ([]End, error) {
	ends := make([]End, len(t.all))
	_ = t.each(func(k *track) error {
		e := &ends[k.shard]
		reading, stop := context.WithCancel(ctx)
		defer stop()
		e.most = feed.MarkOf(k.start, k.base.Hash)
		e.why = t.read(reading, k, func(b scanned) {
			e.most, e.time = feed.MarkOf(b.Header.Index, b.Position.Hash), b.when().Earliest
			if within != nil && b.Header.Index >= within[k.shard].Batch+pastEnd {
				stop()
			}
		})
		if e.Last = e.most.Batch; within != nil {
			e.most = within[k.shard]
		}
		e.keep = e.most
		return nil
	})
	for moved := len(ends) > 1; moved; {
		before := slices.Clone(ends)
		if err := t.each(func(k *track) error { return t.takeBack(ctx, k, before, &ends[k.shard]) }); err != nil {
			return nil, err
		}
		moved = !sameCut(before, ends)
	}
	return ends, context.Cause(ctx)
}

// takeBack ends a shard before its first batch with a cite beyond what another keeps, unless the archive shows that cite to be false.
func (t *tracks) takeBack(ctx context.Context, k *track, ends []End, e *End) error {
	dropped, citedBack := make([]digests, len(ends)), map[uint16]uint64{}
	for shard := range ends {
		dropped[shard] = digests{tracks: t, shard: uint16(shard), after: ends[shard].keep.Batch}
	}
	mayBeTrue := func(c cite, batch uint64) (_ bool, err error) {
		if c.Index <= ends[c.shard].Last {
			digest, _, err := dropped[c.shard].of(ctx, c.Index)
			return digest == c.Hash, err
		}
		if _, known := citedBack[c.shard]; !known {
			citedBack[c.shard], err = t.lastCited(ctx, t.all[c.shard], k, batch)
		}
		return citedBack[c.shard] < batch, err
	}
	s, err := t.scan(k.shard, k.start)
	for err == nil && s.at < e.keep.Batch {
		var b scanned
		if b, err = s.next(ctx); err != nil {
			break
		}
		for _, c := range b.cites(t.file) {
			if !beyond(ends[c.shard].keep.Batch, c.Index) {
				continue
			}
			if needed, err := mayBeTrue(c, b.Header.Index); err != nil || needed {
				e.keep, e.Needs = feed.MarkOf(b.Header.Index-1, b.Header.Prev), &BatchID{c.shard, c.Index}
				return err
			}
		}
	}
	return err
}

// aimAtEnd makes the last cut the target. It fails if the archive goes on after a gap or damage, since that cut would then drop log that exists.
func (t *tracks) aimAtEnd(ctx context.Context) error {
	ends, byClocks, err := t.findEnd(ctx, nil)
	if err != nil {
		return err
	}
	t.target.Cut, t.ends = cutOf(ends), ends
	err = t.each(func(k *track) error {
		e, listed := t.ends[k.shard], t.target.Listed[k.shard]
		switch {
		case errors.Is(e.why, errOtherHistory):
			return e.why
		case e.Last >= listed:
			return nil
		case errors.Is(e.why, io.EOF):
			e.why = errors.New("it has a gap there")
		}
		return fmt.Errorf("the archive goes up to batch %d, but cannot be replayed after batch %d: %w\nGive a later backup, another copy of the archive, or this cut:\n"+
			"  --cut %v   keeps what comes before that", listed, e.Last, e.why, t.target.Cut)
	})
	if err != nil || sameCut(ends, byClocks) {
		return err
	}
	return fmt.Errorf("a transfer cites a batch that the archive lacks, though that shard's log goes on for over a second after it. "+
		"Either its worker cites falsely, or the shards' clocks disagree\nChoose one of these cuts:\n"+
		"  --cut %v   ends before that transfer\n  --cut %v   keeps the later writes too, and halves an honest worker's transfer only if the clocks were wrong", t.target.Cut, cutOf(byClocks))
}

// isEnd reports whether the target is the last cut, of all or of those within some marks. Its shards need not end together, since no cut had more of any.
func (t *tracks) isEnd(ctx context.Context, within []feed.Mark) bool {
	sure, byClocks, err := t.findEnd(ctx, within)
	for _, ends := range [][]End{byClocks, sure} {
		if err == nil && slices.Equal(cutOf(ends).Shards, t.target.Cut.Shards) {
			t.ends = ends
		}
	}
	return t.ends != nil
}

// offerEnd adds the last cut to the error for a target that lies beyond the archive.
func (t *tracks) offerEnd(ctx context.Context, why error) error {
	ends, _, err := t.findEnd(ctx, nil)
	if err != nil {
		return errors.Join(why, err)
	}
	return fmt.Errorf("%w\nTo keep all that it has, give --to-end, or this cut:\n  --cut %v", why, cutOf(ends))
}
