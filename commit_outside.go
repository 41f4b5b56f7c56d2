package lockledger

import (
	"context"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
)

// This file has the commit of a job that may have acted elsewhere outlast its call. To drop it would free the id, and the job would act again.

func (g *Grant) mayHaveActed() bool { return g.request.IDs != nil && g.request.IDs.Outside }

// commitDeadline is the time after which a session may give up on the grant's commit.
func (g *Grant) commitDeadline() time.Duration {
	if g.mayHaveActed() {
		return math.MaxInt64
	}
	return time.Duration(g.endBy.Load())
}

// boundCommitWait returns the context under which a caller waits for its commit.
func (g *Grant) boundCommitWait(ctx context.Context) (context.Context, context.CancelFunc) {
	switch {
	case g.draft.outside && ctx.Err() != nil:
		return context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	case g.mayHaveActed() && deadlineOf(ctx) == 0: // no session will end the wait
		return context.WithTimeout(ctx, session.Patience)
	}
	return ctx, func() {}
}

// noteOutsideCommit has Close wait for a commit across shards. That may need requests of its own before it is sent, and a closing session takes none.
func (g *Grant) noteOutsideCommit() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.draft.outside && !g.gone {
		g.client.outside.Store(g, make(chan struct{}))
	}
}

// endOutsideCommit is called under the grant's mutex.
func (g *Grant) endOutsideCommit() {
	if g.draft == nil || !g.draft.outside {
		return
	}
	entry, _ := g.client.outside.LoadAndDelete(g)
	if ended, ok := entry.(chan struct{}); ok {
		close(ended)
	}
}

func (c *Client) awaitOutsideCommits() {
	ctx, cancel := context.WithTimeout(context.Background(), session.LastCall)
	defer cancel()
	for _, entry := range c.outside.Range {
		ended, _ := entry.(chan struct{})
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}
