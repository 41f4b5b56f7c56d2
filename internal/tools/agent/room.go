package agent

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/host/agentlink"
)

var (
	errStopping = agentlink.ErrStopping
	errFull     = agentlink.ErrFull
	errGrants   = fmt.Errorf("%w: it has as many open grants as --max-grants allows", errFull)
)

// room counts what all callers have open: calls that wait, and grants until their locks go back.
type room struct {
	limit    int
	stopping context.Context
	stop     context.CancelFunc
	drained  atomic.Bool // it is stopping, and renews no more
	emptied  chan struct{}

	open, held, lapsed atomic.Int64
}

func newRoom(limit int) *room {
	r := &room{limit: limit, emptied: make(chan struct{}, 1)}
	r.stopping, r.stop = context.WithCancel(context.Background())
	return r
}

// enter leaves so many open calls out of its count, but never more than the limit.
func (r *room) enter(leftOut int) (err error) {
	switch open := int(r.open.Add(1)); { // first, so that an agent which begins to stop waits for it
	case r.stopping.Err() != nil:
		err = errStopping
	case open-min(leftOut, r.limit) > r.limit:
		err = errGrants
	default:
		return nil
	}
	r.leave()
	return err
}

func (r *room) leave() {
	if r.open.Add(-1) == 0 && r.stopping.Err() != nil {
		signal(r.emptied)
	}
}

// awaitEmpty is for after stop.
func (r *room) awaitEmpty() {
	for r.open.Load() > 0 {
		<-r.emptied
	}
}

// untilStopping returns a context that ends this long after the agent begins to stop.
func (r *room) untilStopping(ctx context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(r.stopping, func() { time.AfterFunc(grace, func() { cancel(errStopping) }) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
