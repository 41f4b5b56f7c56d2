package agent

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
)

var (
	errStopping = agentlink.ErrStopping
	errFull     = agentlink.ErrFull
	errGrants   = fmt.Errorf("%w: it has as many open grants as --max-grants allows", errFull)
	errWide     = fmt.Errorf("%w: its requests of over %d records have %d together", errFull, fewRecords, maxWide)
)

const (
	// --max-grants counts a request as one, which is fair up to this many records.
	fewRecords = 256
	// Wider ones may have this many records together, which take about 256 MiB. A session can queue for only a fifth of them.
	maxWide = 1 << 19
)

func widthOf(c *call) int64 {
	if c.Claims() <= fewRecords {
		return 0
	}
	return int64(min(c.Claims(), lockledger.MaxRecords)) // so that a request which is too large is told that
}

// room counts what all callers have open: calls that wait, and grants until their locks go back.
type room struct {
	limit    int
	stopping context.Context
	stop     context.CancelFunc
	drained  atomic.Bool // it is stopping, and renews no more
	shut     atomic.Bool // it is stopping, and takes no more writes either
	emptied  chan struct{}

	open, held, lapsed atomic.Int64
	wide               atomic.Int64 // records of the open requests that have many
}

func newRoom(limit int) *room {
	r := &room{limit: limit, emptied: make(chan struct{}, 1)}
	r.stopping, r.stop = context.WithCancel(context.Background())
	return r
}

// turnsAway reports whether it is too late for a request. Writes that need proofs may have been sent before their callers heard of the stop.
func (r *room) turnsAway(c *call) bool {
	return r.stopping.Err() != nil && (!c.needsProof() || r.shut.Load())
}

// enter leaves so many open calls out of its count, but never more than the limit.
func (r *room) enter(c *call, leftOut int) (err error) {
	switch open, wide := int(r.open.Add(1)), r.wide.Add(widthOf(c)); { // first, so that an agent which begins to stop waits for it
	case r.turnsAway(c):
		err = errStopping
	case open-min(leftOut, r.limit) > r.limit:
		err = errGrants
	case wide > maxWide && widthOf(c) > 0:
		err = errWide
	default:
		return nil
	}
	r.leave(c)
	return err
}

func (r *room) leave(c *call) {
	if r.wide.Add(-widthOf(c)); r.open.Add(-1) == 0 && r.stopping.Err() != nil {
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
