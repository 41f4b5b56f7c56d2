package lockledger

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
)

// unsent is one count for all clients, since their callers share the process's cores.
var unsent atomic.Int64

// admit refuses a call that the key may not make, or that the client is too far behind to finish.
func (g *Grant) admit(ctx context.Context) error {
	pause, err := g.admission(ctx)
	time.Sleep(pause) // a timer and a select would double the cost of a refusal
	return err
}

// admission is admit, but returns how long its caller should wait before it gives the refusal.
func (g *Grant) admission(ctx context.Context) (pause time.Duration, _ error) {
	c := g.client
	if err := c.mayClaim(g.claims()); err != nil {
		return 0, err
	}
	deadline := deadlineOf(ctx)
	if deadline == 0 {
		return 0, nil
	}
	pause, admitted := c.shard(c.member.File.ShardOf(g.claims()[0].Name)).session.Admit(&g.request.Op, recently().now, deadline)
	if admitted {
		return 0, nil
	}
	return pause, session.ErrOverloaded
}
