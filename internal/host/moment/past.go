package moment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file finds where the logs stood at an instant that no outage may move.

// ErrForgotten means that a shard has made too many batches since the instant, or that no clock spans the time since.
var ErrForgotten = errors.New("the witnesses were asked too late")

// Past is an instant, and what is known of it so far.
type Past struct {
	at     time.Time
	shards map[uint16]Bounds
	// Prompt is for a caller that has gone on at once, so that any time after the instant could hold its next commit.
	// Both bounds then lie before the instant, and may leave out a commit that was acknowledged just before it.
	Prompt bool
	// doubt is the most by which a prompt After may lie before the instant, in nanoseconds.
	doubt int64
}

// Bounds are two batches of one shard, a few round trips apart.
type Bounds struct {
	// Before was saved by a majority by the instant. It cites no batch beyond another shard's After.
	Before uint64
	// After is where the shard ends. Unless Prompt, no later batch had been certified by the instant,
	// and those of all shards are of one moment, as in [Now].
	After uint64
}

// At returns an instant that has passed.
func At(at time.Time) *Past { return &Past{at: at, shards: map[uint16]Bounds{}} }

// Age is how long ago it was.
func (p *Past) Age() time.Duration { return time.Since(p.at) }

// Find returns every shard's bounds. After [Unknown] it may be called again, and asks only the shards that have not answered.
func (p *Past) Find(ctx context.Context, member *cluster.Member) (_ map[uint16]Bounds, err error) {
	shards, clocks := readClocks(ctx, member, p.at, func(shard uint16) bool {
		_, known := p.shards[shard]
		return !known
	})
	defer hangUp(shards)
	drift := int64(p.Age() / 1000) // the clocks have been read only now
	before, after := p.times(clocks, drift)
	late := p.Prompt && len(p.shards) > 0
	askAll(ctx, shards, func(w *witness, ctx context.Context) (err error) {
		if late {
			if w.latest, err = w.batchAt(ctx, w.clock.most+drift); err != nil {
				return err
			}
		}
		if w.before, err = w.batchAt(ctx, before(w.clock)); err == nil {
			_, err = w.batchAt(ctx, after(w.clock))
		}
		return err
	})
	for _, s := range shards {
		s.dropUnsure()
		switch after, known := s.end(); {
		case known && late && slices.ContainsFunc(s.answering, func(w *witness) bool { return w.latest != w.Batch }):
			// The bounds that were found earlier had less doubt, so they may cite a batch that this one leaves out.
			clear(p.shards)
			return p.Find(ctx, member)
		case known:
			p.shards[s.number] = Bounds{min(s.savedBefore(), after), after}
		case s.forgotten > len(s.set.Witnesses)-s.set.Quorum():
			return nil, fmt.Errorf("shard %d cannot say where its log stood: %w", s.number, ErrForgotten)
		default:
			err = s.unknown()
		}
	}
	return p.shards, err
}

// times gives the times of the two bounds, by each of the clocks.
func (p *Past) times(clocks []offset, drift int64) (before, after func(offset) int64) {
	earliest := func(c offset) int64 { return min(c.least, c.most) - drift } // a clock that was set back has crossed bounds
	if p.Prompt {
		for _, c := range clocks {
			p.doubt = max(p.doubt, c.most-c.least+2*drift)
		}
		return func(c offset) int64 { return earliest(c) - p.doubt }, earliest
	}
	usual, doubt := commonest(clocks), int64(0)
	for _, c := range clocks {
		doubt = max(doubt, c.most-c.nearest(usual))
	}
	return earliest, func(c offset) int64 { return c.nearest(usual) + doubt + drift }
}

func (w *witness) batchAt(ctx context.Context, then int64) (uint64, error) {
	err := w.askAbout(ctx, then)
	w.unsure = w.unsure || w.Unsure
	return w.Batch, err
}

func (s *shard) savedBefore() uint64 {
	var saved []uint64
	for _, w := range s.answering {
		saved = append(saved, w.before)
	}
	slices.Sort(saved)
	return saved[len(saved)-s.set.Quorum()]
}

// dropUnsure takes a witness that is unsure to have forgotten, unless one that is sure bears it out.
func (s *shard) dropUnsure() {
	all := s.answering
	s.answering = slices.DeleteFunc(slices.Clone(all), func(w *witness) bool {
		return w.unsure && !slices.ContainsFunc(all, func(o *witness) bool { return !o.unsure && o.before <= w.Batch && w.before <= o.Batch })
	})
	s.forgotten += len(all) - len(s.answering)
}
