package load

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
)

const (
	crowdDeadline = 10 * time.Second
	// A job in a convoy can queue behind a doomed one, which waits for several holds of 7 s.
	convoyDeadline = time.Minute
	convoyEvery    = 10
	crowdHolders   = 200
)

// Crowd is a further load of many clients, each of which is one worker.
type Crowd struct{ surge Surge }

// NewCrowd opens so many clients. Close closes them.
func (l *Load) NewCrowd(ctx context.Context, size int) (*Crowd, error) {
	c := &Crowd{Surge{Load: l, first: len(l.clients) + len(l.extra), clients: make([]*lockledger.Client, size)}}
	var opening errgroup.Group
	opening.SetLimit(16)
	for i := range size {
		opening.Go(func() (err error) {
			c.surge.clients[i], err = l.open(ctx, i)
			return err
		})
	}
	err := opening.Wait()
	for _, client := range c.surge.clients {
		if client != nil {
			l.extra = append(l.extra, client)
		}
	}
	return c, err
}

// Work has each client do jobs, with about this pause between two, while disturb runs. Some also keep a lock.
func (c *Crowd) Work(ctx context.Context, pause time.Duration, disturb func()) error {
	holders := c.surge
	holders.clients = holders.clients[:min(len(holders.clients), crowdHolders)]
	return holders.Hold(ctx, func() { c.work(ctx, pause, disturb) })
}

func (c *Crowd) work(ctx context.Context, pause time.Duration, disturb func()) {
	working, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	for client := range c.surge.clients {
		w := c.surge.newWorker()
		transfer := func(record func() uint32, deadline time.Duration) {
			job, cancel := context.WithTimeout(ctx, deadline)
			defer cancel()
			hand, number := c.surge.hand(client)
			w.run(job, hand, number, plan{locks: exclusive(w.distinct(2, record)...), commit: true, once: w.rng.Uint64() | 1})
		}
		wg.Go(func() {
			for time.Sleep(time.Duration(w.rng.Int64N(int64(pause)))); working.Err() == nil; time.Sleep(time.Duration(w.rng.Int64N(int64(2 * pause)))) {
				transfer(w.cold, crowdDeadline)
				if w.rng.IntN(convoyEvery) == 0 {
					transfer(w.ofConvoy, convoyDeadline)
				}
			}
		})
	}
	disturb()
}
