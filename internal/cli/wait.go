package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// This file waits for a lock, for the commands that take one.

// exitBusy is EX_TEMPFAIL: the lock was not granted in time, and nothing was done.
const exitBusy = 75

// WaitFlags is embedded by the commands that take one lock.
type WaitFlags struct {
	ProfileFlag
	Timeout *time.Duration `xor:"wait" placeholder:"DURATION" help:"Exit with 75 if the lock is not granted in this time. The default is to wait."`
	NoWait  bool           `xor:"wait" help:"Exit with 75 if the lock cannot be granted at once."`

	id *verbatim // the call's Once id
}

var (
	errTimeout    = errors.New("timed out")
	errNotGranted = errors.New("the lock was not granted")
)

// waiter is an open client, and the context that bounds its wait.
type waiter struct {
	ctx    context.Context
	stop   context.CancelFunc
	member *cluster.Member
	client *lockledger.Client
	// wary is set if a shard that is down from the start does not end the wait. A new client would hold the other shards' records for 30 s.
	wary bool
}

// connect opens a client for a call on names. The caller closes it, and calls stop.
func (f WaitFlags) connect(ctx context.Context, names []string, options ...lockledger.Option) (w waiter, err error) {
	// Zero means "at once" to flock(1), and "never" to timeout(1).
	if f.Timeout != nil && *f.Timeout <= 0 {
		return w, errors.New("--timeout must be above zero; leave it out to wait, or give --no-wait")
	}
	if w.member, err = f.member(); err != nil {
		return w, err
	}
	// A timeout is the only limit on waiting. Without one, a cluster that is down from the start is more likely a mistake.
	var opened atomic.Pointer[lockledger.Client]
	open := func(ctx context.Context) (err error) {
		w.client, err = f.open(ctx, options...) // it has a limit of its own
		opened.Store(w.client)
		return err
	}
	if f.Timeout != nil {
		w.ctx, w.stop = context.WithTimeoutCause(ctx, *f.Timeout, errTimeout)
		w.wary = true
		err = w.insist(open)
	} else {
		w.ctx, w.stop = whileServing(ctx, w.member, withID(f.id, names...), opened.Load)
		err = open(w.ctx)
	}
	if err != nil {
		defer w.stop()
		if all := withID(f.id, names...); len(all) > 0 { // an import may have none
			err = explain(w.ctx, all[0], err)
		}
		return w, err
	}
	return w, nil
}

// close closes the client. A shard that was found down would not answer its releases, so they get only the time to be sent.
func (w *waiter) close() {
	closed := make(chan struct{})
	go func() {
		w.client.Close()
		close(closed)
	}()
	var sent <-chan time.Time
	if errors.Is(context.Cause(w.ctx), inspect.ErrNotServing) {
		sent = time.After(100 * time.Millisecond)
	}
	select {
	case <-closed:
	case <-sent:
	}
}

// whileServing is inspect.WhileServing for the shard of each name. The client is nil until it is open.
func whileServing(ctx context.Context, member *cluster.Member, names []string, client func() *lockledger.Client) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	watched := map[uint16]bool{}
	for _, name := range names {
		if shard := member.File.ShardOf([]byte(name)); !watched[shard] {
			watched[shard] = true
			answered := func() bool { return client() != nil && client().Shard(int(shard)).Answered() }
			ctx, _ = inspect.WhileServing(ctx, member, int(shard), answered) // it ends with its parent
		}
	}
	return ctx, stop
}

// insist makes a call that waits for a lock.
func (w *waiter) insist(call func(context.Context) error) error {
	return (&patient.Call{Wary: w.wary}).Insist(w.ctx, call)
}

// apply makes a call that the cluster ends by itself, on names and on the id, if there is one.
func (f WaitFlags) apply(ctx context.Context, names []string, call func(context.Context, *lockledger.Client) error) error {
	w, err := f.connect(ctx, names)
	if err != nil {
		return err
	}
	defer w.stop()
	defer w.close()
	if err := enclosed(w.ctx, w.member, withID(f.id, names...)); err != nil {
		return exitWith(exitBusy, err)
	}
	switch err := w.insist(func(ctx context.Context) error { return call(ctx, w.client) }); {
	case errors.Is(err, lockledger.ErrUnknownOutcome):
		return exitWith(exitMaybeSaved, err)
	case err != nil:
		return explain(w.ctx, withID(f.id, names...)[0], err)
	}
	return nil
}

// acquire returns a grant of the locks, one of which is on name, and the client to close afterwards.
func (f WaitFlags) acquire(ctx context.Context, name string, locks []lockledger.Lock, options ...lockledger.Option) (*lockledger.Client, *lockledger.Grant, error) {
	w, err := f.connect(ctx, []string{name}, options...)
	if err != nil {
		return nil, nil, err
	}
	defer w.stop()
	grant, err := f.take(&w, name, locks)
	if err != nil {
		w.close()
		return nil, nil, err
	}
	return w.client, grant, nil
}

// take is acquire for a client that is open.
func (f WaitFlags) take(w *waiter, name string, locks []lockledger.Lock) (grant *lockledger.Grant, err error) {
	var deadlock error
	if f.Timeout == nil && !f.NoWait {
		deadlock = enclosed(w.ctx, w.member, withID(f.id, name))
	}
	if f.NoWait || deadlock != nil { // a shared lock can still be had inside another
		grant, err = w.client.TryAcquire(w.ctx, locks...)
	} else {
		err = w.insist(func(ctx context.Context) (err error) {
			grant, err = w.client.Acquire(ctx, locks...)
			return err
		})
	}
	switch {
	case deadlock != nil && errors.Is(err, lockledger.ErrBusy):
		return nil, exitWith(exitBusy, deadlock)
	case err != nil:
		return nil, explain(w.ctx, name, err)
	}
	return grant, nil
}

func explain(ctx context.Context, name string, err error) error {
	_, aboutID := errors.AsType[*session.IDError](err)
	switch cause := context.Cause(ctx); {
	case aboutID || errors.Is(err, lockledger.ErrCondition): // the cluster's answer counts, though the wait has ended too
	case errors.Is(cause, errTimeout) && errors.Is(err, lockledger.ErrUnavailable):
		return exitWith(exitBusy, err)
	case errors.Is(err, lockledger.ErrBusy), errors.Is(err, errTimeout):
		return exitWith(exitBusy, fmt.Errorf("%q was not granted in time, and nothing was written; `lockledger locks` shows who holds it", strings.TrimPrefix(name, wire.OncePrefix)))
	case cause != nil && !errors.Is(cause, errTimeout):
		return fmt.Errorf("%w: %w", errNotGranted, cause)
	}
	return err
}
