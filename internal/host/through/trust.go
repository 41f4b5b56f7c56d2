package through

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/session"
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
	encoded, err := c.fetchHandOver(ctx, shard, trusted.Set())
	if err != nil && ctx.Err() == nil { // any agent can carry it
		c.leave()
		if c, err = a.conn(ctx); err == nil {
			encoded, err = c.fetchHandOver(ctx, shard, trusted.Set())
		}
	}
	if err != nil {
		return fmt.Errorf("%w: the agent cites a later cluster file, and none gives its hand-over: %s", session.ErrUnavailable, err.Error())
	} else if err := codec.Decode(encoded, h); err != nil {
		return c.accused(err)
	}
	ended, skips := trusted, verify.Skips(trusted, shard, h)
	if skips {
		ended = trusted.At(h.Header.Epoch)
	}
	next, err := verify.HandOver(ended, shard, h)
	if err != nil {
		return c.accused(err)
	} else if skips && !verify.MaySkip(a.Member, trusted, next, cluster.Worker) {
		return errSkips
	}
	a.Member.Adopt(shard, next)
	a.Adopted(next, a.Member.SaveTrust())
	a.certificate.reread() // the file may end a certificate that has so far been read seldom
	return nil
}

func (c *conn) fetchHandOver(ctx context.Context, shard uint16, set uint32) ([]byte, error) {
	k := &call{Call: stream.Call{Kind: stream.HandOver, Shard: shard, Set: set}}
	if err := c.send(ctx, k); err != nil {
		return nil, err
	} else if err := k.wait(ctx, false); err != nil {
		return nil, err
	} else if k.answer.Failure != nil {
		return nil, k.hearsay()
	}
	return k.answer.Proof, nil
}
