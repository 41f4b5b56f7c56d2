package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file makes a claim from the hours that an archive's keeper has counted, and replays the rest side by side.

// A replay starts before its period, since a call is judged by what its worker and the witnesses have signed before it.
const warmUp = archive.WarmUp

// Counter counts the calls in an archive.
type Counter struct {
	Archive *archive.Archive
	// Member, if set, reads the witnesses' log after the archive's.
	Member     *cluster.Member
	Statements service.Collection
	Terms
	// Hour is the seconds in one, unless a test shortens it.
	Hour int64

	done, total atomic.Int64 // seconds to replay
}

// Progress may be called at any time. It returns the share of the replay that is done.
func (c *Counter) Progress() float64 { return float64(c.done.Load()) / float64(max(c.total.Load(), 1)) }

func (c *Counter) hour() int64 { return cmp.Or(c.Hour, anHour) }

func (c *Counter) kept() shelf { return shelf{filepath.Join(c.Archive.Dir(), "counts"), c.ReplyTime} }

// Claim also returns what a Claimant's Forged would. A pass that is stopped resumes with the hours that it had not finished.
func (c *Counter) Claim(ctx context.Context) (_ *claim.Claim, forged, err error) {
	period := service.Between(c.From, c.To)
	var pieces []piece
	if len(c.Without) == 0 {
		if pieces, err = c.addSaved(pieces, c.kept(), period, false); err != nil {
			return nil, nil, err
		}
	}
	save := func(*part) error { return nil }
	// Without a cache it only cannot resume.
	scratch, unusable := c.Archive.Scratch(fmt.Sprint("claim ", c.ReplyTime, c.Without))
	if unusable == nil {
		resumed := shelf{scratch, c.ReplyTime}
		pieces, _ = c.addSaved(pieces, resumed, period, true)
		save = func(p *part) error { _ = resumed.save(p); return nil }
	}
	parts, err := c.count(ctx, pieces, period, save)
	if err != nil {
		return nil, nil, err
	} else if unusable == nil {
		_ = os.RemoveAll(scratch) // or else it is removed once it is old
	}
	var faults []string
	for _, p := range parts {
		if p.forged != "" && !slices.Contains(faults, p.forged) {
			faults, forged = append(faults, p.forged), errors.Join(forged, errors.New(p.forged))
		}
	}
	return sum(c.Archive.File(), period, c.ReplyTime, c.Statements.Sorted(), parts...), forged, nil
}

// piece is a part of the period, which has no counts until it has been replayed.
type piece struct {
	service.Range
	*part
	// source, for a saved one, reads its links.
	source  func() (*part, error)
	replays int
}

// addSaved adds the saved parts that fit into the gaps between pieces. It leaves out any that the log and later statements can improve on.
func (c *Counter) addSaved(pieces []piece, from shelf, period service.Range, withLinks bool) ([]piece, error) {
	periods, err := from.periods()
	if err != nil {
		return pieces, err
	}
	vouched := service.Judge(c.Archive.File(), c.Statements.Sorted()).Vouched
	for _, saved := range periods {
		if saved.Within(period).Len() == 0 {
			continue
		}
		p, err := from.load(saved, withLinks)
		if err != nil {
			return pieces, err
		}
		if (!slices.Equal(p.vouched, vouchedNear(vouched, saved)) || p.lingered && saved.To > period.To) && c.hasLog(p) {
			continue
		}
		if p = p.within(period, c.hour()); p.period.Len() > 0 && !slices.ContainsFunc(pieces, func(o piece) bool { return o.Within(p.period).Len() > 0 }) {
			next := piece{Range: p.period, part: p}
			if !withLinks && p.period.To == saved.To {
				next.source = func() (*part, error) { return from.load(saved, true) }
			}
			pieces = append(pieces, next)
		}
	}
	return pieces, nil
}

func (c *Counter) hasLog(p *part) bool {
	return !slices.ContainsFunc(p.runs, func(r claim.Run) bool {
		held, _ := c.Archive.Held(r.Shard)
		return !slices.ContainsFunc(held, func(h archive.Batches) bool { return h.First <= r.First && r.Last <= h.Last })
	})
}

// fill returns the pieces in order, with new ones for the rest of the period. Those are cut at each hour that has a new state to start from.
func (c *Counter) fill(pieces []piece, period service.Range) (all []piece, _ error) {
	spans, err := c.Archive.Spans(0)
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.From, b.From) })
	from := period.From
	for _, next := range append(pieces, piece{Range: service.Range{From: period.To}}) {
		for _, s := range spans {
			if cut := (s.From.Add(warmUp).Unix()/c.hour() + 1) * c.hour(); from < s.From.Add(warmUp).Unix() && cut < next.From {
				all, from = append(all, piece{Range: service.Range{From: from, To: cut}}), cut
			}
		}
		if from < next.From {
			all = append(all, piece{Range: service.Range{From: from, To: next.From}})
		}
		if from = next.To; next.part != nil {
			all = append(all, next)
		}
	}
	return all, err
}

// count replays what the pieces leave of a period, and saves each part that is final.
// A piece cannot wait for what the one before hands on, so it is replayed again if that would have mattered. Each round settles one more at least.
func (c *Counter) count(ctx context.Context, pieces []piece, period service.Range, save func(*part) error) (parts []*part, err error) {
	if pieces, err = c.fill(pieces, period); err != nil {
		return nil, err
	}
	var shards []uint16
	for shard := range uint16(len(c.Archive.File().Shards)) {
		shards = append(shards, shard)
	}
	for range pieces {
		seeds, err := c.seeds(pieces)
		if err != nil {
			return nil, err
		} else if len(seeds) == 0 {
			break
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(c.Archive.Replays(shards...))
		for i := range seeds {
			c.total.Add(pieces[i].Len())
		}
		for _, i := range slices.Sorted(maps.Keys(seeds)) {
			group.Go(func() (err error) {
				p := &pieces[i]
				p.replays++
				if p.part, _, err = c.replay(ctx, p.Range, seeds[i], nil); err == nil && p.final {
					err = save(p.part)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	for _, p := range pieces {
		parts = append(parts, p.part)
	}
	return parts, nil
}

// seed is what one replay hands to the next.
type seed struct {
	links
	long longCalls
}

// seeds returns what is known at the start of each piece that has to be replayed.
func (c *Counter) seeds(pieces []piece) (map[int]seed, error) {
	seeds, known, long := map[int]seed{}, links{}, longCalls{}
	for i, p := range pieces {
		if p.part == nil || p.replays < 2 && p.misled(known) || p.lacks(long) && c.hasLog(p.part) {
			seeds[i] = seed{maps.Clone(known), long.handed()}
		}
		if p.part != nil {
			long.follow(p.part)
		}
		switch {
		case p.part == nil:
			clear(known) // it may name others
		case p.source == nil:
			if p.links == nil || len(p.runs) > len(c.Archive.File().Shards) { // so may log that is missing
				clear(known)
			}
			maps.Copy(known, p.links)
		case i+1 < len(pieces) && pieces[i+1].source == nil:
			whole, err := p.source()
			if err != nil {
				return nil, err
			}
			known = whole.links
		}
	}
	return seeds, nil
}

// replay also returns each shard's last batch that may be from before the period's end. It takes those of an earlier replay, if any.
func (c *Counter) replay(ctx context.Context, period service.Range, from seed, known []uint64) (_ *part, lastBefore []uint64, _ error) {
	terms := c.Terms
	terms.From, terms.To = service.Time(period.From), service.Time(period.To)
	claimant := NewClaimant(c.Archive.File(), terms, c.Statements)
	claimant.hour, claimant.tally.links, claimant.tally.long = c.hour(), from.links, from.long
	claimant.tally.lastBefore, lastBefore = known, make([]uint64, len(c.Archive.File().Shards))
	reached := period.From
	claimant.Check = func(step *follow.Step) error {
		if step.Earliest.Before(terms.To) {
			lastBefore[step.Header.Shard] = step.Header.Index
		}
		if now := min(step.Earliest.Unix(), period.To); step.Header.Shard == 0 && now > reached {
			c.done.Add(now - reached)
			reached = now
		}
		return nil
	}
	err := claimant.Archive(ctx, c.Archive.Since(terms.From.Add(-warmUp)), c.Member)
	c.done.Add(period.To - reached)
	return claimant.part(), lastBefore, err
}

// replayDue replays a period that is over by the keeper's clock. A replay takes an outage for clocks that have jumped and may yet
// be put back into the period, so it can reach the archive's end in doubt. A second one knows that they were not.
func (c *Counter) replayDue(ctx context.Context, period service.Range, before *part) (*part, error) {
	from := func() seed {
		if before == nil {
			return seed{links{}, longCalls{}}
		}
		return seed{maps.Clone(before.links), before.long.handed()}
	}
	p, lastBefore, err := c.replay(ctx, period, from(), nil)
	if err == nil && !p.final {
		p, _, err = c.replay(ctx, period, from(), lastBefore)
	}
	return p, err
}

// CountHours counts each whole hour that an archive has and that is not counted yet, once its calls have had the time to end.
// It goes on after an hour that fails. Without Statements it reads the archive's.
func (c *Counter) CountHours(ctx context.Context, now time.Time) (failed error) {
	pieces, err := c.duePieces(now)
	if err != nil || !slices.ContainsFunc(pieces, func(p piece) bool { return p.part == nil }) {
		return err
	}
	if c.Statements == nil {
		if c.Statements, err = c.Archive.Statements(); err != nil {
			return err
		}
	}
	// One piece at a time has its seed from the start: the links and the open calls of the one before, if that is known.
	var before *part
	for i, p := range pieces {
		switch {
		case p.part == nil:
			if before, err = c.replayDue(ctx, p.Range, before); err == nil && !before.final {
				return failed
			} else if err == nil {
				err = c.kept().save(before)
			}
		case i+1 < len(pieces) && pieces[i+1].part == nil:
			before, err = c.kept().load(p.Range, true)
		default:
			continue
		}
		if err != nil {
			if before, failed = nil, errors.Join(failed, err); ctx.Err() != nil {
				break
			}
		}
	}
	return failed
}

// duePieces returns the hours that are due, in order. Those that are counted have an empty part.
func (c *Counter) duePieces(now time.Time) (pieces []piece, _ error) {
	period, err := c.due(now)
	if err != nil || period.Len() == 0 {
		return nil, err
	}
	saved, err := c.kept().periods()
	if err != nil {
		return nil, err
	}
	for _, counted := range saved {
		if counted.To >= period.From && counted.From < period.To {
			pieces = append(pieces, piece{Range: counted, part: new(part)})
		}
	}
	return c.fill(pieces, period)
}

// due returns the whole hours that every shard's log has passed by more than maxOverrun.
func (c *Counter) due(now time.Time) (period service.Range, _ error) {
	period = service.Range{From: service.LastSecond, To: now.Unix()} // a later hour is that of fast clocks
	for shard := range uint16(len(c.Archive.File().Shards)) {
		spans, err := c.Archive.Spans(shard)
		if err != nil || len(spans) == 0 || spans[0].From.IsZero() {
			return service.Range{}, err
		}
		period.From, period.To = min(period.From, spans[0].From.Unix()), min(period.To, spans[len(spans)-1].To.Unix()-c.hour()/5)
	}
	period.From, period.To = period.From/c.hour()*c.hour(), period.To/c.hour()*c.hour()
	return period, nil
}

// KeepCounting calls CountHours until ctx ends. A failure is tried again after an hour, and costs a claim only time.
func KeepCounting(ctx context.Context, kept func() (*archive.Archive, error), replyTime time.Duration, log *slog.Logger) {
	for wait := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		a, err := kept()
		if err == nil {
			err = (&Counter{Archive: a, Terms: Terms{ReplyTime: replyTime}}).CountHours(ctx, time.Now())
		}
		if wait = time.Minute; err != nil && ctx.Err() == nil {
			wait = time.Hour
			log.Error("an hour's calls could not be counted, so a claim will have to replay it", "error", err)
		}
	}
}
