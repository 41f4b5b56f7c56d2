package through

import (
	"context"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// This file tells a time by the agent's clock. A mere length of time would begin anew when a hung agent wakes and reads the call.

// A stamp serves for this long after it was asked for. That also bounds how much too early it can make a time.
const stampLasts = 10 * time.Second

// stamp is a reading of the agent's clock, with the times of its call and answer by shell.Now.
type stamp struct {
	nowUs           uint64
	asked, answered time.Duration
}

// timeOfDay returns the least that the agent's clock can show at a time by shell.Now, in microseconds.
func (c *conn) timeOfDay(ctx context.Context, at time.Duration) (uint64, error) {
	for {
		now := shell.Now()
		if s := c.stamp.Load(); s != nil && now-s.asked < stampLasts {
			return s.nowUs + uint64((at - s.answered).Microseconds()), nil
		}
		k := &call{Call: stream.Call{Kind: stream.Stamp}}
		if err := c.send(ctx, k); err != nil {
			return 0, err
		} else if err := k.wait(ctx, false); err != nil {
			return 0, err
		} else if k.answer.Failure != nil {
			return 0, k.hearsay()
		}
		c.stamp.Store(&stamp{k.answer.NowUs, now, shell.Now()})
	}
}
