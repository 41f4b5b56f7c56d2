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
	// Prompt is for a caller that has gone on at once, so that any margin after the instant could hold its next commit.
	Prompt bool
}

// Bounds are two batches of one shard, a few round trips apart.
type Bounds struct {
	Before uint64 // a majority had saved it by the instant
	After  uint64 // no later one had been certified by then. Unless Prompt, those of all shards are of one moment, as in [Now].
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
	latest := p.latest(clocks, drift)
	askAll(ctx, shards, func(w *witness, ctx context.Context) error {
		if err := w.askAbout(ctx, w.clock.least-drift); err != nil {
			return err
		}
		w.before, w.unsure = w.Batch, w.Unsure
		err := w.askAbout(ctx, latest(w.clock))
		w.unsure = w.unsure || w.Unsure
		return err
	})
	for _, s := range shards {
		s.dropUnsure()
		switch after, known := s.end(); {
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

// latest gives the time, by each of the clocks, of the bound after the instant.
func (p *Past) latest(clocks []offset, drift int64) func(offset) int64 {
	if p.Prompt {
		// That is when a message that was sent at the instant would have arrived. A clock that was set back has crossed bounds.
		return func(c offset) int64 { return max(c.least, c.most) }
	}
	usual, doubt := commonest(clocks), int64(0)
	for _, c := range clocks {
		doubt = max(doubt, c.most-c.nearest(usual))
	}
	return func(c offset) int64 { return c.nearest(usual) + doubt + drift }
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
