package changes_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/host/changes/changestest"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

func TestEachPartOfARoguesTransferIsMarked(t *testing.T) {
	const pin, decide, write, forget = 0, 1, 2, 3
	for name, c := range map[string]struct {
		order []int
		parts int
	}{
		"in the right order":              {[]int{pin, decide, write, forget}, 0},
		"the write before the decision":   {[]int{pin, write, decide}, 2},
		"the pin after the decision":      {[]int{decide, pin, write}, 2},
		"the pin after the home's forget": {[]int{decide, forget, pin, write}, 2},
		"a write that is never decided":   {[]int{pin, write}, 1},
		"a decision whose pin is made up": {[]int{decide}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, 1)
			steps := b.transfer(false)
			for _, step := range c.order {
				steps[step]()
			}
			clear(b.honest)
			logs, commits := b.readAll()
			if len(commits) != max(c.parts, 1) {
				t.Fatalf("%d commits", len(commits))
			}
			// Each part is marked also for a reader that sees no other, or starts after it.
			for _, commit := range commits {
				for _, w := range commit.Writes {
					alone, err := logs.After(string(w.Name), "")
					b.must(err)
					later, err := logs.After("", commit.Cursor)
					b.must(err)
					for _, got := range slices.Concat(commits, alone, later) {
						if len(alone) != 1 || got.Partial != (c.parts > 0) {
							t.Errorf("%d commits under %s, and Partial is %v at %s", len(alone), w.Name, got.Partial, got.Cursor)
						}
					}
				}
			}
		})
	}
}

// counted notes how many pages the shards' first readings have fetched, which are those that a reader keeps.
type counted struct {
	changestest.Logs
	pages *atomic.Int64
}

func (c counted) Read(ctx context.Context, shard uint16, after feed.Mark, prefix []byte, each func([]*feed.Batch) bool) error {
	return c.Logs.Read(ctx, shard, after, prefix, func(batches []*feed.Batch) bool {
		if after.Batch == 0 && len(batches) > 0 {
			c.pages.Add(1)
		}
		return each(batches)
	})
}

func TestAReaderKeepsLittleWhileItWaitsForADeadWorker(t *testing.T) {
	b := newBank(t, 1)
	steps := b.transfer(false)
	steps[0]()
	steps[1]()
	_, logs := b.replay(feed.CutID{})
	steps[2]()
	_, whole := b.replay(feed.CutID{})
	for n := range logs { // a lease's batches come before the pin's write
		rest := whole[n][len(logs[n]):]
		for range 3000 {
			logs[n] = append(logs[n], &feed.Batch{Mark: feed.Mark{Batch: uint64(len(logs[n]) + 1)}})
		}
		for _, batch := range rest {
			batch.Batch = uint64(len(logs[n]) + 1)
			logs[n] = append(logs[n], batch)
		}
	}
	source, commits := counted{logs, new(atomic.Int64)}, 0
	_, err := changes.Reader{Source: source, Each: func(c *changes.Commit) error {
		if commits++; len(c.Writes) != 2 || source.pages.Load() > 100 {
			t.Errorf("the transfer has %d writes, and %d pages were kept for it", len(c.Writes), source.pages.Load())
		}
		return nil
	}}.Read(t.Context(), feed.Cursor{Cut: feed.CutID{Shards: make([]feed.Mark, len(logs))}})
	if err != nil || commits != 1 {
		t.Errorf("%d commits: %v", commits, err)
	}
}

// idling is a source whose shards go on saying that they have nothing new.
type idling struct{ changestest.Logs }

func (l idling) Read(ctx context.Context, shard uint16, after feed.Mark, prefix []byte, each func([]*feed.Batch) bool) error {
	return l.Logs.Read(ctx, shard, after, prefix, func(batches []*feed.Batch) bool {
		if len(batches) == 0 {
			time.Sleep(time.Millisecond)
		}
		return each(batches)
	})
}

func TestARogueThatKeepsAForgottenPinStopsNoReaderAndHidesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBank(t, 1)
		steps := b.transfer(false)
		steps[0]()
		steps[1]()
		steps[3]()
		b.local()
		_, logs := b.replay(feed.CutID{})
		var commits []*changes.Commit
		_, err := changes.Reader{Source: idling{logs}, Each: func(c *changes.Commit) error {
			commits = append(commits, c)
			return nil
		}}.Read(t.Context(), feed.Cursor{Cut: feed.CutID{Shards: make([]feed.Mark, len(logs))}})
		if err != nil || len(commits) != 4 {
			t.Fatalf("%d commits: %v", len(commits), err)
		}
		if !slices.ContainsFunc(commits, func(c *changes.Commit) bool { return c.Partial }) {
			t.Error("the home's part is not marked")
		}
		steps[2]()
		ledgers, logs := b.replay(feed.CutID{})
		for i, c := range commits {
			rest, err := logs.After("", c.Cursor)
			b.must(err)
			b.wantRecords(slices.Concat(commits[:i+1], rest), ledgers)
		}
	})
}
