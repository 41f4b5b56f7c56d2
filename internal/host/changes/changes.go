// Package changes reads the change feed: it fetches each shard's batches, and puts the transfers across shards together again.
//
// A transfer belongs where its home has decided it, as it does in a cut. A shard's next batch is delivered only after
// the batches that it cites. So the shards stand at a cut between any two batches, and each record's writes come in order.
// The shards need not take their turns in the same way for every reader, since a cursor says where each one stands.
package changes

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var (
	// ErrGap means that some of the changes after a cursor are no longer kept.
	ErrGap = errors.New("lockledger: a gap in the changes")
	// ErrOtherHistory is the session.ErrInvalid of a cursor that names a batch which the log does not have.
	ErrOtherHistory = fmt.Errorf("%w: the cursor is of another cluster, or of this one before a restore", session.ErrInvalid)
)

// Source has the certified batches of every shard.
type Source interface {
	Shards() int
	// Read gives a shard's pages in turn, until each is false or it fails. The first page starts with the batch that
	// [feed.Open.After] gives. Later ones may be empty, and one comes every second or so while the shard is within reach.
	Read(ctx context.Context, shard uint16, after feed.Mark, prefix []byte, each func([]*feed.Batch) bool) error
	// Present says where a shard's log ends.
	Present(ctx context.Context, shard uint16) (Present, error)
}

// Present is the end of a shard's log.
type Present struct {
	Certified feed.Mark // a recent batch
	// No batch after Worked that was certified before the question has changed anything, or has been cited.
	Worked uint64
	// No batch after Tip was certified before the question.
	Tip uint64
}

// Commit is one commit, whole across shards unless it is Partial. Its writes point into a page, which nothing changes.
type Commit struct {
	Cursor string
	IDs    []string // sorted
	Key    sig.PublicKey
	Writes []feed.Write // sorted by name
	// Partial marks a piece of a transfer whose client did not keep the order of its steps.
	Partial bool
}

// Once returns the first id, if there is any.
func (c *Commit) Once() string {
	if len(c.IDs) == 0 {
		return ""
	}
	return c.IDs[0]
}

// Reader says what to read.
type Reader struct {
	Source Source
	Prefix string
	// Follow has it wait for new commits. Otherwise it ends once it has all that were acknowledged before it began.
	Follow bool
	// Each is given every commit. Its error ends the reading.
	Each func(*Commit) error
	// Progress, if set, has Each given a cursor alone at the start, at the end, and after so long without a commit.
	Progress time.Duration
	// Idle, if set, is called before each wait for the Source.
	Idle func() error
	// Moment, if set, gives the last batch of each shard that a reader which does not follow needs. See [Witnesses.Moment].
	Moment func(context.Context) ([]uint64, error)
}

// Read delivers the commits after a cursor. Even with an error, it returns the cursor at which it has ended.
func (r Reader) Read(ctx context.Context, after feed.Cursor) (feed.Cursor, error) {
	if len(r.Prefix) > wire.MaxName {
		return after, fmt.Errorf("%w: a prefix of %d bytes; the limit is %d", session.ErrTooLarge, len(r.Prefix), wire.MaxName)
	}
	if n := len(after.Cut.Shards); n != r.Source.Shards() {
		return after, fmt.Errorf("%w, or it was not copied whole: its shards are %d, and the cluster's %d", ErrOtherHistory, n, r.Source.Shards())
	}
	return r.run(ctx, after)
}

func presents(ctx context.Context, source Source) ([]Present, error) {
	all := make([]Present, source.Shards())
	group, ctx := errgroup.WithContext(ctx)
	for n := range all {
		group.Go(func() (err error) {
			all[n], err = source.Present(ctx, uint16(n))
			return err
		})
	}
	return all, group.Wait()
}
