package agent

import (
	"context"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/started"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// unwaited has the client's calls that need no goroutine.
var unwaited = started.Calls.(interface {
	Acquire(context.Context, *lockledger.Client, started.Listener, wire.Verb, []lockledger.Lock) (*lockledger.Grant, started.Call, error)
	Read(context.Context, *lockledger.Client, started.Listener, []string) (*lockledger.Result, started.Call, error)
	Apply(context.Context, *lockledger.Client, started.Listener, []lockledger.Step) (*lockledger.Result, started.Call, error)
	Commit(context.Context, *lockledger.Grant) (started.Call, error)
	Withhold(*lockledger.Grant, session.Consent)
	Release(context.Context, *lockledger.Grant) started.Call
	Listen(*lockledger.Grant, started.Listener)
	Ready(*lockledger.Grant) bool
	GrantOf(*lockledger.Result) *lockledger.Grant
	Remaining(*lockledger.Grant, time.Duration) time.Duration
	Behind(*lockledger.Client, uint16) time.Duration
	Member(*lockledger.Client) *cluster.Member
})

type state uint8

const (
	fresh    state = iota
	inLine         // it waits to be admitted
	sent           // the desk will finish it
	detached       // a goroutine has it
	held           // it is an Acquire that has been answered with its grant
	over
)

// call is an entry of a table. It is under the table's mutex, except that a goroutine has the work of a detached one.
type call struct {
	stream.Call
	table    *table
	asked    time.Duration // no earlier than its caller sent it
	deadline time.Duration // or zero
	due      time.Duration // for the sweep
	state    state
	writes   bool // it is a request for an exclusive lock; this never changes
	repeated bool // a try has failed

	finish func(context.Context) error // of one that is sent
	cancel context.CancelCauseFunc     // of one that is detached
	grant  *lockledger.Grant           // what it waits for, holds or ends
	proof  []byte                      // as a file, or the answer of a call that has only bytes
	trail  *session.Trail              // if it or its grant has a nonce

	*request // unless it is about a grant
	ends     *call
	waiter   *waiter // if it came by gRPC or JSON
}

// Notify implements started.Listener.
func (c *call) Notify() { c.table.desk.post(c) }

// look finishes a call if it can, or finds that a grant is lost. Notices may be stale, so it trusts only what it sees.
func (c *call) look(now moment) {
	switch {
	case c.request != nil && c.endedBy != nil:
		c.endedBy.look(now)
	case c.state == sent && unwaited.Ready(c.grant):
		c.tried(c.finish((*briefContext)(c)), now)
	case c.state == held && unwaited.Remaining(c.grant, now.lease) == 0:
		c.lose(now.clock)
	}
}

// await follows an attempt to start the call. One that could not be started gets a goroutine.
func (c *call) await(s started.Call, err error) {
	c.table.calls[c.Number] = c
	switch c.finish = s.Finish; {
	case err != nil:
		c.tried(err, readClocks())
	case s.Finish == nil:
		c.detach()
	case s.RefusedFor > 0:
		c.state = sent
		c.table.setDue(c, c.asked+s.RefusedFor)
	default:
		c.state = sent
		c.table.setDue(c, c.deadline)
	}
}

// tried concludes a call that was started, unless it is to be tried again.
func (c *call) tried(err error, now moment) {
	if c.finish = nil; err != nil && c.insists() && patient.Passing(err) {
		c.repeated = true
		c.detach()
	} else if err != nil && c.deniesSession(err) || c.mustWithhold(now) { // to find out why, or to wait, takes a goroutine
		c.finish = func(context.Context) error { return err }
		c.detach()
	} else {
		c.conclude(err, now)
	}
}

// insists reports whether the call waits through an outage.
func (c *call) insists() bool {
	return c.request != nil && c.Kind != stream.Other && !c.Has(stream.NoWait|stream.OneTry)
}

// detach gives a call a goroutine, which does or finishes it as any user of the client would.
func (c *call) detach() {
	if c.state != fresh && c.state != sent {
		return
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	c.state, c.due, c.cancel = detached, 0, cancel
	go func() {
		defer cancel(nil)
		err := c.run(ctx)
		c.table.mu.Lock()
		defer c.table.mu.Unlock()
		c.conclude(err, readClocks())
	}()
}

// giveUp ends a call under way as soon as its outcome is known.
func (c *call) giveUp(cause error) {
	if c.state == inLine {
		c.giveUpPlace(cause)
	} else if c.detach(); c.state == detached {
		c.cancel(cause)
	}
}

func (c *call) run(ctx context.Context) error {
	if c.deadline != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, timeOf(c.deadline))
		defer cancel()
	}
	if c.request != nil {
		return c.onceConfirmed(ctx, c.runRequest(ctx))
	}
	return c.runEnding(ctx)
}

func (c *call) conclude(err error, now moment) {
	delete(c.table.calls, c.Number)
	if c.state, c.due, c.finish = over, 0, nil; c.request != nil {
		c.concludeRequest(err, now)
	} else {
		c.concludeEnding(err)
	}
}

// answer ends the call, unless it has become a grant. One that is refused at once must not be started when its caller gives it up.
func (c *call) answer(a *stream.Answer, err error) {
	if c.state != held {
		c.state = over
	}
	c.table.caller.answer(c, a, err)
}

// briefContext is a call as the context of steps that do not wait. It has the deadline, but never ends.
type briefContext call

var firstTry = new(patient.Call).In(context.Background())

func (*briefContext) Done() <-chan struct{} { return nil }
func (*briefContext) Err() error            { return nil }

func (c *briefContext) Value(key any) any {
	if !(*call)(c).insists() {
		return nil
	}
	return firstTry.Value(key)
}

func (c *briefContext) Deadline() (time.Time, bool) {
	if c.deadline == 0 {
		return time.Time{}, false
	}
	return timeOf(c.deadline), true
}
