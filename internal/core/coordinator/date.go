package coordinator

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// date gives a batch the witnesses' time of day if the log's is stale, as it is after an outage.
// They would not store a batch that served a credential which has expired meanwhile. The leader's own clock has no part in it.
func (c *Coordinator) date(body *wire.Body) {
	now, _, known := c.clocks.Middle(c.shard.Quorum(), c.env.Now())
	if known && time.Duration(now-c.Ledger.Today()) > staleAfter && body.Load() > 0 {
		body.Date = now
	}
}
