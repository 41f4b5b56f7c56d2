package agent

import (
	"context"
	"math"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// The client renews its lease for as long as the agent lives, which says
// nothing of the callers. So each grant has a hold: a lease between a caller
// and the agent. As with the cluster's, the holder is told first, and the locks
// go a tenth of the hold later. A hold never lapses before the latest time that
// its caller was promised, so only Commit and Release can free a lock sooner.

const (
	defaultHold = 5 * time.Second
	minHold     = 100 * time.Millisecond
	maxHold     = time.Minute
	// forEver is as long as any age, and still fits a time.Duration.
	forEver = 100 * 365 * 24 * time.Hour
)

// hold is an Acquire's, whose call is due when it lapses.
type hold struct {
	length, age time.Duration
	oldest      time.Duration // it lapses by then, however often it is renewed
	promised    time.Duration // the latest that a caller has been told it can rely on
	margin      time.Duration // from its lapse until the locks go
	granted     bool
	endedBy     *call
}

// moment is one by both clocks. The lease's takes system calls, so a lot of answers shares one reading.
type moment struct{ clock, lease time.Duration }

// readClocks reads the lease's last, so that a pause between the two promises less.
func readClocks() moment { return moment{clock(), shell.Now()} }

func milliseconds(d time.Duration) uint64 { return uint64(max(0, d.Milliseconds())) }

// validFor is what a call is told of the promise.
func (h *hold) validFor(c *call) uint32 {
	return uint32(min(milliseconds(h.promised-c.asked), math.MaxUint32))
}

func (c *call) beginHold(now moment) (validMs uint32, _ error) {
	t := c.table
	if t.closed {
		return 0, context.Canceled
	}
	if c.cancel != nil { // it may come from a public call
		unwaited.Listen(c.grant, c)
	}
	c.oldest = now.clock + c.age
	if err := c.extend(now); err != nil {
		return 0, err
	}
	c.state, t.calls[c.Number] = held, c
	t.agent.room.held.Add(1)
	return c.validFor(c), nil
}

func (c *call) extend(now moment) error {
	remaining := unwaited.Remaining(c.grant, now.lease)
	if remaining == 0 {
		return lockledger.ErrLost
	}
	if room := c.table.agent.room; room.stopping.Err() != nil && (c.state != held || room.drained.Load()) {
		return errStopping
	}
	c.margin = c.length / 10
	c.table.setDue(c, min(now.clock+c.length, c.oldest))
	c.promised = max(c.promised, min(now.clock+remaining, c.due))
	return nil
}

// cutShort leaves a hold only what has been promised. A local caller is dead or hears of that at once, so it needs no long hold's margin.
// One on the network may be cut off, and at work until its time is up.
func (c *call) cutShort() {
	if c.table.guest == nil {
		c.margin = min(c.length, defaultHold) / 10
	}
	c.table.setDue(c, c.promised)
}

// lose tells a grant's holder, and keeps the locks for the margin.
func (c *call) lose(now time.Duration) {
	c.endHold(true)
	c.table.lost = append(c.table.lost, c)
	c.table.setDue(c, max(now, c.promised)+c.margin)
}

func (c *call) endHold(lost bool) {
	t := c.table
	delete(t.calls, c.Number)
	c.state = over
	t.agent.room.held.Add(-1)
	t.caller.ended(c, lost)
}

// named returns the grant that a call is about.
func (c *call) named() (*call, error) {
	if g := c.table.calls[c.Grant]; g != nil && g.state == held {
		return g, nil
	}
	return nil, agentlink.ErrNoGrant
}

func (c *call) renew() {
	g, err := c.named()
	if err == nil {
		err = g.extend(readClocks())
	}
	if err != nil {
		c.answer(nil, err)
		return
	}
	c.answer(&stream.Answer{ValidMs: g.validFor(c)}, nil)
}
