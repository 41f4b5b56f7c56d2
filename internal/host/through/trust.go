package through

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file follows the shards from one cluster file to the next. The agent only carries the hand-overs.

// followHandOver takes one step from the files that a check had, towards a later file in a shard.
func (a *Agents) followHandOver(ctx context.Context, c *conn, had []*cluster.File, shard uint16) error {
	if err := a.following.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.following.Release(1)
	if a.Member.Trusted()[shard].Set() > had[shard].Set() {
		return nil
	}
	err := a.adopt(ctx, c, shard)
	if errors.Is(err, errSkips) {
		return a.adopt(ctx, c, 0)
	}
	return err
}

var errSkips = errors.New("the first shard has yet to lead to that file")

func (a *Agents) adopt(ctx context.Context, c *conn, shard uint16) error {
	trusted, h := a.Member.Trusted()[shard], new(wire.HandOver)
	k := &call{Call: stream.Call{Kind: stream.HandOver, Shard: shard, Set: trusted.Set()}}
	err := c.send(ctx, k)
	if err == nil {
		err = k.wait(ctx, true)
	}
	if err == nil && k.answer.Failure != nil {
		err = k.hearsay()
	}
	if err == nil {
		err = codec.Decode(k.answer.Proof, h)
	}
	if err != nil {
		return fmt.Errorf("it cites a later cluster file, and shows no hand-over: %w", err)
	}
	ended, skips := trusted, verify.Skips(trusted, shard, h)
	if skips {
		ended = trusted.At(h.Header.Epoch)
	}
	next, err := verify.HandOver(ended, shard, h)
	if err != nil {
		return err
	} else if skips && !verify.MaySkip(a.Member, trusted, next, cluster.Worker) {
		return errSkips
	}
	a.Member.Adopt(shard, next)
	a.Adopted(next, a.Member.SaveTrust())
	return nil
}
