package changes

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/lockledger/lockledger/internal/host/moment"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file begins or ends a reading at one moment in all shards.

// Moment returns where the shards' logs stood at one instant during the call. A single shard needs none.
func (w Witnesses) Moment(ctx context.Context) ([]uint64, error) {
	if w.Shards() == 1 {
		return nil, nil
	}
	return untilKnown(ctx, w, moment.Now)
}

func untilKnown[T any](ctx context.Context, w Witnesses, find func(context.Context, *cluster.Member) (T, error)) (T, error) {
	for since := time.Now(); ; {
		found, err := find(ctx, w.Member)
		unknown, failed := errors.AsType[*moment.Unknown](err)
		if !failed {
			return found, err
		}
		if err := retry(ctx, unknown.Shard, since, err); err != nil {
			return found, err
		}
		if _, err := w.Present(ctx, unknown.Shard); err != nil { // which learns of other witnesses
			return found, err
		}
	}
}

// Start is the instant at which a reader without a cursor began.
type Start struct{ *moment.Past }

// Begin returns the present instant.
func Begin() Start { return Start{moment.At(time.Now())} }

type calledAt struct{}

// CalledAt returns a context for a call that began earlier, in another process. For prompt, see [moment.Past].
func CalledAt(ctx context.Context, at time.Time, prompt bool) context.Context {
	then := Start{moment.At(at)}
	then.Prompt = prompt
	return context.WithValue(ctx, calledAt{}, then)
}

// Now is [Witnesses.Soon] at the start of the call, or [Witnesses.Cut] at the instant given to [CalledAt].
func (w Witnesses) Now(ctx context.Context) (feed.Cursor, error) {
	if then, earlier := ctx.Value(calledAt{}).(Start); earlier {
		return w.Cut(ctx, then)
	}
	return w.Soon(ctx, Begin())
}

// Soon is [Witnesses.Cut] for a caller that waits for the cursor, and so is served as well by an instant before that returns.
// Until its first reader has linked, a busy witness keeps only a moment's changes.
func (w Witnesses) Soon(ctx context.Context, then Start) (feed.Cursor, error) {
	const linking = 2 * time.Second
	cut, err := w.Cut(ctx, then)
	if errors.Is(err, ErrGap) && !errors.Is(err, moment.ErrForgotten) && then.Age() < linking {
		return w.Cut(ctx, Begin())
	}
	return cut, err
}

// Cut returns a cut that has every commit which was acknowledged before an instant, and none that began more than
// a round trip after it, however long a shard takes to answer. After an outage's error it may be given the same instant again.
func (w Witnesses) Cut(ctx context.Context, then Start) (feed.Cursor, error) {
	var recent []Present
	var stood map[uint16]moment.Bounds
	// Side by side, so that the witnesses which are up keep the changes from now on, and are asked while they remember.
	group, asking := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		recent, err = presents(asking, w)
		return err
	})
	group.Go(func() (err error) {
		stood, err = untilKnown(asking, w, then.Find)
		return err
	})
	if err := group.Wait(); errors.Is(err, moment.ErrForgotten) {
		return feed.Cursor{}, fmt.Errorf("%w: %w", ErrGap, err)
	} else if err != nil {
		return feed.Cursor{}, err
	}
	// The batches before the instant need not be a cut. But they cite none beyond those after it, which is where the reader ends.
	from, ends := feed.Cursor{Cut: feed.CutID{Shards: make([]feed.Mark, len(recent))}}, make([]uint64, len(recent))
	group, asking = errgroup.WithContext(ctx)
	for n, bounds := range stood {
		if from.Cut.Shards[n], ends[n] = recent[n].Certified, bounds.After; recent[n].Certified.Batch > bounds.Before {
			group.Go(func() (err error) {
				from.Cut.Shards[n], err = w.markOf(asking, n, bounds.Before)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return feed.Cursor{}, err
	}
	return Reader{Source: w, Prefix: feed.NoRecords, Moment: func(context.Context) ([]uint64, error) { return ends, nil }}.run(ctx, from)
}

// CutOnce returns [Witnesses.Cut] of one instant. Calls that overlap share a search, and a cut that has been found is kept.
func (w Witnesses) CutOnce(then Start) func(context.Context) (feed.Cursor, error) {
	var search singleflight.Group
	var found feed.Cursor
	return func(ctx context.Context) (feed.Cursor, error) {
		cut, err, _ := search.Do("", func() (any, error) {
			if !found.IsZero() {
				return found, nil
			}
			cut, err := w.Cut(ctx, then)
			if err == nil {
				found = cut
			}
			return found, err
		})
		return cut.(feed.Cursor), err
	}
}

// markOf learns a certified batch's digest, by asking for the changes after it without one.
func (w Witnesses) markOf(ctx context.Context, shard uint16, batch uint64) (feed.Mark, error) {
	mark := feed.Mark{Batch: batch}
	s := w.stream(shard, mark, []byte(feed.NoRecords))
	defer s.close()
	_, err := s.next(ctx)
	if other, ok := errors.AsType[otherBatch](err); ok {
		return other.Skip()
	}
	return mark, err
}

// otherBatch is the ErrOtherHistory of a witness, whose page names the batch that it has of that number.
type otherBatch struct{ feed.Page }

func (otherBatch) Error() string { return ErrOtherHistory.Error() }
func (otherBatch) Unwrap() error { return ErrOtherHistory }

// goals says, in Worked, how far a reader goes that does not follow.
func (r Reader) goals(ctx context.Context) (_ []Present, err error) {
	var then []uint64
	if r.Moment != nil {
		if then, err = r.Moment(ctx); err != nil {
			return nil, err
		}
	}
	ends, err := presents(ctx, r.Source)
	for n, batch := range then {
		ends[n].Worked = min(ends[n].Worked, batch)
	}
	return ends, err
}
