package drill

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

// countLate holds an audit against a client's own count, while replies are held back.
func (t *trial) countLate(ctx context.Context) error {
	const calls = 500
	// Replies that are held for long come through the witnesses instead, but none this soon.
	replyTime := min(liar.Orders{Delay: t.delay}.ReplyDelay()/2, 100*time.Millisecond)
	var own atomic.Int64
	var session string
	if err := withClient(ctx, t.cluster.Profile(), func(c *lockledger.Client) error {
		var group errgroup.Group
		for i := range calls {
			time.Sleep(2 * time.Millisecond)
			group.Go(func() error {
				called := time.Now()
				g, err := c.Acquire(ctx, lockledger.Exclusive(fmt.Sprint("timed/", i)))
				if time.Since(called) > replyTime {
					own.Add(1)
				}
				if err != nil {
					return err
				}
				return g.Release(ctx)
			})
		}
		session = c.Session()
		return group.Wait()
	}); err != nil {
		return err
	}
	var counted int64
	a := audit.New(t.cluster.File, audit.Terms{ReplyTime: replyTime, List: func(r *audit.Request) {
		if r.Late && r.Session == session && r.Class == "write" {
			counted++
		}
	}})
	if err := a.Live(ctx, t.operator, nil, false); err != nil {
		return err
	}
	t.caught.Summary = fmt.Sprintf("of %d calls, their client saw %d take over %v, and the audit counts %d", calls, own.Load(), replyTime, counted)
	if counted == 0 || 100*max(counted-own.Load(), own.Load()-counted) > own.Load() {
		return errors.New(t.caught.Summary)
	}
	return nil
}
