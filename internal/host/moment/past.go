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
	// Prompt is for a caller that goes on at once, and may commit sooner than a distant witness's clock can be read.
	// Only a majority of each shard is then sure to be asked about no earlier instant.
	Prompt bool
}

// Bounds are two batches of one shard, a few round trips apart.
type Bounds struct {
	Before uint64 // a majority had saved it by the instant
	After  uint64 // no later one had been certified by then. Those of all shards are of one moment, as in [Now].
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
	usual, doubt := commonest(clocks), int64(0)
	for _, s := range shards {
		doubt = max(doubt, s.doubt(usual, p.Prompt))
	}
	askAll(ctx, shards, func(w *witness, ctx context.Context) error {
		if err := w.askAbout(ctx, w.clock.least-drift); err != nil {
			return err
		}
		w.before, w.unsure = w.Batch, w.Unsure
		err := w.askAbout(ctx, w.clock.nearest(usual)+doubt+drift)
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

// doubt is how much further ahead than it is taken to be the clock of any witness may be, or of any in the nearest majority.
func (s *shard) doubt(usual int64, majority bool) int64 {
	doubts := []int64{0}
	for _, w := range s.answering {
		doubts = append(doubts, w.clock.most-w.clock.nearest(usual))
	}
	if slices.Sort(doubts); majority {
		return doubts[min(s.set.Quorum(), len(s.answering))]
	}
	return doubts[len(s.answering)]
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
