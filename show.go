package lockledger

import (
	"context"
	"time"
)

// This file shows a certificate that may be narrower than an earlier one to the shards that the client does not use.

// A shard that is down holds up the next for this long.
const showWithin = time.Second

// startShowing starts every session. Each then shows its shard this certificate and any later one.
func (c *Client) startShowing() {
	c.showing.Do(func() {
		go inTurn(c.open, c.firstShard(), len(c.shards), func(n uint16) <-chan struct{} { return c.shard(n).shown })
	})
}

// inTurn goes round the shards one by one, since a command that dialled all at once would crowd out its own call, and others'.
func inTurn(ctx context.Context, first uint16, shards int, show func(shard uint16) (done <-chan struct{})) {
	for n := 0; n < shards && ctx.Err() == nil; n++ {
		select {
		case <-show(uint16((int(first) + n) % shards)):
		case <-time.After(showWithin):
		case <-ctx.Done():
		}
	}
}
