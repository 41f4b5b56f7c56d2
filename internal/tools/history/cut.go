package history

import (
	"context"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file gives each write the cut before it.

// cutBefore says that the entry's cut ends just before a batch.
func (e *Entry) cutBefore(step *follow.Step) {
	h := &step.Header
	e.before, e.prev = follow.BatchID{Shard: h.Shard, Batch: h.Index}, feed.MarkOf(h.Index-1, h.Prev)
}

// findCuts sets the items' cuts. With several shards, it reads the logs of all.
func findCuts[T any](ctx context.Context, scope follow.Scope, items []T, entry func(*T) *Entry) error {
	wanted := map[follow.BatchID][]*Entry{}
	for i := range items {
		switch e := entry(&items[i]); {
		case e.before.Batch == 0 || e.Disputed:
		case len(scope.File.Shards) == 1:
			e.Cut.Shards = []feed.Mark{e.prev}
		default:
			wanted[e.before] = append(wanted[e.before], e)
		}
	}
	cuts, err := scope.CutsBefore(ctx, slices.Collect(maps.Keys(wanted)))
	for _, cut := range cuts {
		for _, e := range wanted[cut.BatchID] {
			e.Cut = cut.CutID
		}
	}
	return err
}
