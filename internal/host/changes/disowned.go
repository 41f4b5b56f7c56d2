package changes

import (
	"context"
	"sync"

	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file ends the wait for a pin that its home has forgotten. The witnesses no longer finish such
// a transfer, so an altered client could keep the pin, and every reader with it, for as long as it liked.

// awaitEnd reads ahead until a pin has ended, or has outlasted its home's memory of it.
func (m *merge) awaitEnd(p *pin) error {
	if m.ended(p) {
		return nil
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	found, pages, from := make(chan forgotten, 1), 0, p.home.at
	over := func(read uint64) bool {
		if pages++; pages == 4*doubtAfter {
			watching.Go(func() { found <- m.watchHome(ctx, p, from) })
		}
		if len(found) > 0 {
			f := <-found
			for id := range f.legs {
				if other := m.pins[id]; other != nil && other.shard == p.shard {
					other.endsBy = f.endBy
				}
			}
		}
		return m.ended(p) || p.endsBy != 0 && read >= p.endsBy
	}
	var done bool
	err := m.awaitUntil(p.shard, func() bool {
		done = over(p.shard.fetched())
		return done || p.shard.farAhead()
	})
	if err == nil && !done {
		err = m.scout(p.shard, over)
	}
	return err
}

// forgotten is legs that a home has forgotten, and a batch of one other shard by which any honest pin of theirs has ended.
type forgotten struct {
	legs  map[feed.Digest]bool
	endBy uint64
}

// watchHome returns nothing if it fails, and the reader then goes on waiting.
func (r Reader) watchHome(ctx context.Context, p *pin, from feed.Mark) forgotten {
	legs := map[feed.Digest]bool{}
	err := r.Source.Read(ctx, p.home.number, from, []byte(feed.NoRecords), func(batches []*feed.Batch) bool {
		for _, b := range batches {
			for _, step := range b.Steps {
				for _, leg := range step.Legs {
					if step.Kind == feed.Forgotten {
						legs[leg.ID] = true
					}
				}
			}
		}
		if legs[p.id] {
			return false
		}
		clear(legs)
		return ctx.Err() == nil
	})
	if err != nil || !legs[p.id] {
		return forgotten{}
	}
	present, err := r.Source.Present(ctx, p.shard.number)
	if err != nil {
		return forgotten{}
	}
	return forgotten{legs, present.Tip}
}
