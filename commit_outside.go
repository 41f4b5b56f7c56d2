package lockledger

import (
	"context"

	"github.com/lockledger/lockledger/internal/core/session"
)

// A commit across shards may need requests of its own before it is sent, and a closing session takes none.
// So this file has Close wait for those whose jobs may have acted elsewhere.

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
