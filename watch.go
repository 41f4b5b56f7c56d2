package lockledger

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// A read gives a name without a record this version or a higher one.
const unwritten = 1 << 62

// Watch yields a record's present value, and then each new one. A loop that falls behind by a quarter of a second,
// or whose witness fails, skips to the latest. Old is the value that it yielded before, and Version is zero
// for a name that was never written or is forgotten. An error is the last thing that it yields.
//
// All of a client's watches in a shard share one question to one witness, so thousands are cheap. New values are certified,
// but are that witness's word. Use [Client.Changes] if you need every write, or whole commits.
func (c *Client) Watch(ctx context.Context, name string) iter.Seq2[Write, error] {
	return func(yield func(Write, error) bool) {
		if err := c.readChanges(ctx, func(ctx context.Context) error { return c.watch(ctx, name, yield) }); err != nil {
			yield(Write{}, err)
		}
	}
}

func (c *Client) watch(ctx context.Context, name string, yield func(Write, error) bool) error {
	if err := books.CheckName(name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if err := c.mayReadUnder(name); err != nil {
		return err
	}
	shard := c.member.File.ShardOf([]byte(name))
	watcher := c.shards[shard].watchers.Watch(c.member, shard, name)
	defer watcher.Close()
	for last := (*feed.Write)(nil); ; {
		next, err := watcher.Next(ctx)
		forgotten := false
		if next == nil && err == nil {
			var r *Result
			if r, err = c.Peek(ctx, name); err == nil {
				next = &feed.Write{New: r.Value(name), Version: r.Version(name)}
				if next.Version >= unwritten {
					next.Version = 0
				}
				forgotten = next.Version == 0 && last != nil && last.New != nil // it has been deleted since
			}
		}
		if err != nil {
			return err
		} else if last != nil && next.Version <= last.Version && !forgotten {
			continue
		}
		write := Write{Name: name, New: bytes.Clone(next.New), Version: next.Version}
		if last != nil {
			write.Old, next.Version = last.New, max(next.Version, last.Version)
		}
		if last = next; !yield(write, nil) {
			return errLoopLeft
		}
	}
}
