package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/host/inturn"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/seats"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/host/started"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has the calls that name no grant: Acquire, Get, Apply, CallOff and Other.

// request is what such a call has besides.
type request struct {
	hold
	needs     shardSet
	runBy     time.Duration // by shell.Now, or zero
	filesUsed float64
	size      int             // of its message
	kept      int             // bytes of its grant that count for its link
	rights    *cluster.Rights // by which it was admitted, if it came over the network
	client    *lockledger.Client
	giveBack  func()
	result    *lockledger.Result
	other     *other
}

// newRequest allocates a call together with its request and the usual number of locks.
func newRequest() *call {
	all := new(struct {
		call
		request
		locks [2]stream.Lock
	})
	all.call.request, all.Locks = &all.request, all.locks[:0]
	return &all.call
}

var noWaiting = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (c *call) beginRequest() {
	c.writes = len(c.Changes)+len(c.IDs) > 0 || c.other.isBatch() || slices.ContainsFunc(c.Locks, func(l stream.Lock) bool { return l.Mode == lock.Exclusive })
	if err := c.check(); err != nil {
		c.answer(nil, err)
	} else if !c.mayPass() {
		c.joinLine()
	} else if err = c.enter(); c.mayWait(err) {
		c.table.line.reason = err
		c.joinLine()
	} else {
		c.admitted(err)
	}
}

// admitted starts a request, unless enter has refused it.
func (c *call) admitted(err error) {
	if err == nil && c.HasNonce() {
		c.trail = session.NewTrail(c.Nonce)
		c.trail.Job = c.Memo
	}
	switch {
	case err != nil:
		c.answer(nil, err)
	case c.Has(stream.ProofFile|stream.Peek) || c.borrow(noWaiting) != nil:
		c.await(started.Call{}, nil)
	default:
		c.table.needed, c.table.client = c.table.needed|c.needs, c.client
		c.await(c.start())
	}
	if c.table.agent.room.stopping.Err() != nil {
		c.detach() // as were those that came before the stop
	}
}

// needsProof reports whether the request is a write whose caller would take a refusal for an unknown outcome.
func (c *call) needsProof() bool {
	return c.HasNonce() && (c.Kind == stream.Apply || c.Kind == stream.CallOff)
}

// check refuses what the client would not.
func (c *call) check() error {
	switch c.Kind {
	case stream.Acquire:
		c.length = cmp.Or(time.Duration(c.HoldMs)*time.Millisecond, defaultHold)
		c.age = cmp.Or(time.Duration(min(c.MaxAgeMs, milliseconds(forEver)))*time.Millisecond, c.table.agent.limits.Age)
		if c.length < minHold || c.length > maxHold {
			return fmt.Errorf("%w: a hold of %v; it must be from %v to %v", lockledger.ErrInvalid, c.length, minHold, maxHold)
		} else if c.age < minHold {
			return fmt.Errorf("%w: a maximum age of %v; it must be at least %v", lockledger.ErrInvalid, c.age, minHold)
		}
	case stream.Apply:
		if len(c.Changes) == 0 {
			return fmt.Errorf("%w: there are no changes", lockledger.ErrInvalid)
		} else if c.RunByUs != 0 {
			now := shell.Now() // first, so that a pause in between leaves less time
			left := min(time.Until(time.UnixMicro(int64(c.RunByUs))), wire.JobWindow)
			if c.runBy = now + left; left <= 0 {
				return session.ErrLate
			}
		}
	case stream.Get:
		if c.Has(stream.Peek) && len(c.Locks) != 1 {
			return fmt.Errorf("%w: a peek takes one name", lockledger.ErrInvalid)
		}
	case stream.CallOff:
		if len(c.IDs) != 1 {
			return fmt.Errorf("%w: CallOff takes one id", lockledger.ErrInvalid)
		}
	}
	return nil
}

func (c *call) enter() error {
	if err := c.table.caller.admit(c); err != nil {
		return err
	}
	err := c.table.agent.enter(c)
	if err != nil {
		c.table.caller.left(c)
	}
	return err
}

// leave gives back all that a request has, and any locks. It waits for nothing.
func (c *call) leave() {
	if c.Kind == stream.Acquire && c.granted {
		unwaited.Release(noWaiting, c.grant)
	}
	if c.giveBack != nil {
		c.giveBack()
	}
	c.table.caller.left(c)
	c.table.agent.room.leave(c)
	c.table.agent.lines.wake()
}

func (c *call) borrow(ctx context.Context) (err error) {
	if c.client == nil {
		c.client, c.giveBack, err = c.table.agent.sessions.borrow(ctx, time.Duration(c.LeaseMs)*time.Millisecond, c.Label)
	}
	return err
}

// withTerms adds what the client has no argument for.
func (c *call) withTerms(ctx context.Context) context.Context {
	if c.Turn.Line != 0 {
		ctx = inturn.With(ctx, inturn.Job{Turn: c.Turn})
	}
	if c.runBy != 0 {
		ctx = patient.WithRunBy(ctx, c.runBy)
	}
	if c.trail == nil {
		return ctx
	}
	return echoed.With(ctx, c.trail)
}

func (c *call) start() (s started.Call, err error) {
	ctx := c.withTerms((*briefContext)(c))
	switch c.Kind {
	case stream.Acquire:
		verb := wire.Acquire
		if c.Has(stream.NoWait) {
			verb = wire.Try
		}
		c.grant, s, err = unwaited.Acquire(ctx, c.client, c, verb, c.locks())
	case stream.Get:
		c.result, s, err = unwaited.Read(ctx, c.client, c, c.names())
	case stream.Apply:
		c.result, s, err = unwaited.Apply(ctx, c.client, c, c.steps())
	}
	if c.result != nil {
		c.grant = unwaited.GrantOf(c.result)
	}
	return s, err
}

func (c *call) runRequest(ctx context.Context) (err error) {
	// To give up a write leaves its outcome unknown, so when the agent stops it gets as long as a usual holder to finish.
	var grace time.Duration
	if c.Kind == stream.Apply || c.Kind == stream.CallOff || c.other.isBatch() {
		grace = defaultHold + c.table.agent.limits.Drain
	}
	ctx, cancel := c.table.agent.room.untilStopping(c.withTerms(ctx), grace)
	defer cancel()
	if g := c.table.guest; g != nil { // the callers' shares of --max-grants bound their sum
		ctx = seats.For(ctx, &g.seats)
	}
	if c.Has(stream.Repeatable) {
		ctx = foreseen.Repeatable(ctx)
	}
	if c.insists() {
		err = (&patient.Call{Repeated: c.repeated}).Insist(ctx, c.try)
	} else {
		err = c.try(ctx)
	}
	switch {
	case c.deniesSession(err) && c.deniesAgent():
		err = errBarred
	case err != nil || !c.Has(stream.ProofFile):
	case c.Kind == stream.Acquire:
		c.proof = c.grant.Proof()
	default:
		c.proof = c.result.Proof()
	}
	return err
}

func (c *call) try(ctx context.Context) (err error) {
	if finish := c.finish; finish != nil {
		c.finish = nil
		return finish(ctx)
	}
	if err := c.borrow(ctx); err != nil {
		return err
	}
	switch {
	case c.Has(stream.Peek):
		c.result, err = c.client.Peek(ctx, c.name(0))
	case c.Kind == stream.Get:
		c.result, err = c.client.Read(ctx, c.names()...)
	case c.Kind == stream.Apply:
		c.result, err = c.client.Apply(ctx, c.steps()...)
	case c.Kind == stream.CallOff:
		err = c.client.CallOff(ctx, once(c.IDs[0]))
	case c.Kind == stream.Other:
		err = c.other.run(ctx, c)
	case c.Has(stream.NoWait):
		c.grant, err = c.client.TryAcquire(ctx, c.locks()...)
	default:
		c.grant, err = c.client.Acquire(ctx, c.locks()...)
	}
	return err
}

func (c *call) concludeRequest(err error, now moment) {
	c.table.agent.shards.count(c.needs, -1)
	if c.granted = err == nil; errors.Is(err, errBarred) {
		c.turnAway()
	}
	if writes := c.Kind == stream.Apply || c.Kind == stream.CallOff; err == nil && !writes {
		if err = c.table.caller.mayRead(c); err != nil {
			c.proof, c.trail = nil, nil
		}
	}
	a := &stream.Answer{Proof: c.proof}
	if c.proof = nil; err == nil && c.Kind == stream.Acquire {
		if a.ValidMs, err = c.beginHold(now); err != nil {
			a.Proof, c.trail = nil, nil // they would show a grant
		}
	}
	if err == nil {
		a.Records = c.records()
	}
	if c.state != held {
		defer c.leave() // afterwards, so that an agent which stops has the answer to send
	}
	c.answer(a, err)
}

// found is a grant, or the result of a call of one round.
type found interface {
	Value(name string) []byte
	Version(name string) uint64
	Token(name string) uint64
}

func (c *call) records() []stream.Record {
	var from found = c.result
	if c.Kind == stream.Acquire {
		from = c.grant
	}
	records := make([]stream.Record, c.Records())
	for i := range records {
		name := c.name(i)
		records[i] = stream.Record{Version: from.Version(name), Token: from.Token(name), Value: from.Value(name)}
	}
	return records
}

func (c *call) name(i int) string {
	if c.Kind == stream.Apply {
		return c.Changes[i].Name
	}
	return c.Locks[i].Name
}

func (c *call) names() []string {
	names := make([]string, len(c.Locks))
	for i, l := range c.Locks {
		names[i] = l.Name
	}
	return names
}

func (c *call) locks() []lockledger.Lock {
	locks := make([]lockledger.Lock, 0, len(c.Locks)+len(c.IDs))
	for _, l := range c.Locks {
		if l.Mode == lock.Exclusive {
			locks = append(locks, lockledger.Exclusive(l.Name))
		} else {
			locks = append(locks, lockledger.Shared(l.Name))
		}
	}
	for _, id := range c.IDs {
		locks = append(locks, once(id))
	}
	return locks
}

func (c *call) steps() []lockledger.Step {
	steps := make([]lockledger.Step, 0, len(c.Changes)+len(c.IDs))
	for _, k := range c.Changes {
		steps = append(steps, changeOf(k))
	}
	for _, id := range c.IDs {
		steps = append(steps, once(id))
	}
	return steps
}

func once(id stream.ID) lockledger.Lock {
	if id.Issued == 0 {
		return lockledger.Once(id.Name)
	}
	return lockledger.Once(id.Name).Issued(time.Unix(0, id.Issued))
}

func changeOf(k stream.Change) (change lockledger.Change) {
	switch {
	case k.Action == stream.Add:
		change = lockledger.Add(k.Name, k.Amount)
	case k.Value == nil:
		change = lockledger.Delete(k.Name)
	default:
		change = lockledger.Put(k.Name, k.Value)
	}
	if k.Conditions&stream.AtLeast != 0 {
		change = change.AtLeast(k.Floor)
	}
	if k.Conditions&stream.IfVersion != 0 {
		change = change.IfVersion(k.Version)
	}
	if k.Conditions&stream.IfExists != 0 {
		change = change.IfExists()
	}
	return change
}
