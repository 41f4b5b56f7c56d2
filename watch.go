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
	for shown := (watched{name: name}); ; {
		next, err := watcher.Next(ctx)
		if next == nil && err == nil {
			var r *Result
			if r, err = c.Peek(ctx, name); err == nil {
				next = &feed.Write{New: r.Value(name), Version: r.Version(name)}
			}
		}
		if err != nil {
			return err
		} else if write, isNew := shown.take(next); isNew && !yield(write, nil) {
			return errLoopLeft
		}
	}
}

// watched is how far a watch has come.
type watched struct {
	name    string
	begun   bool
	value   []byte
	version uint64 // no write up to this one is new
}

// take returns what to yield for a read or a write, either of which may be old.
func (w *watched) take(next *feed.Write) (_ Write, isNew bool) {
	write, version := Write{Name: w.name, Old: w.value, New: bytes.Clone(next.New), Version: next.Version}, next.Version
	if isNew = version > w.version; version >= unwritten {
		// The rest is a floor: no forgotten write of the name is above it, and every later one is.
		write.Version, version, isNew = 0, version-unwritten, w.value != nil
	}
	if isNew = isNew || !w.begun; isNew {
		w.begun, w.value = true, next.New
	}
	w.version = max(w.version, version)
	return write, isNew
}
