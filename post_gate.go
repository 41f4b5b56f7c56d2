package lockledger

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
)

// This file has an Apply that ends with a post take its room before its first lock. Package seats has the limits.

// enterGate waits with nothing held until the job may begin. Unless it fails, leave must follow.
func (g *Grant) enterGate(ctx context.Context) (leave func(), err error) {
	c := g.client
	shards, silent := c.shardsOf(g.claims()), func(n uint16) bool { return c.shard(n).session.Stalled() }
	var waiting context.Context
	stop := func() {}
	leave, err = c.postGate.Enter(ctx, shards, silent, func() context.Context {
		if waiting == nil {
			waiting, stop = g.whileUnsent(ctx)
		}
		return waiting
	})
	if stop(); err != nil && ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		err = endedWaiting(ctx, slices.ContainsFunc(shards, silent))
	}
	return leave, err
}

// whileUnsent returns a context that also ends once the job is refused, is late, or turns out to be a repeat. Its cause is then the call's error.
func (g *Grant) whileUnsent(ctx context.Context) (_ context.Context, stop func()) {
	waiting, end := context.WithCancelCause(ctx)
	var looking sync.WaitGroup
	if err := g.admit(ctx); err != nil {
		end(err)
	} else if g.request.IDs != nil {
		looks := g.sendLooks(ctx)
		looking.Go(func() {
			defer looks.stop()
			if _, err := looks.until(waiting, nil); err != nil {
				end(err)
			}
		})
	}
	if runBy := g.request.RunBy; runBy != 0 {
		late := time.AfterFunc(runBy-shell.Now(), func() { end(session.ErrLate) })
		context.AfterFunc(waiting, func() { late.Stop() })
	}
	return waiting, func() { end(nil); looking.Wait() }
}
