package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func openWorker(t *testing.T) *lockledger.Client {
	c, err := lockledger.Open(t.Context(), "cluster/worker")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// In an errgroup, the context's cause is the first job's error.
func TestAnotherJobsErrorIsNeverACallsOwn(t *testing.T) {
	c, own := openWorker(t), errors.New("the caller's own reason")
	_, err := c.Acquire(t.Context(), lockledger.Exclusive("cause/held"))
	if err != nil {
		t.Fatal(err)
	}
	calls := map[string]func(context.Context) error{
		"Acquire": func(ctx context.Context) error { return readHeld(ctx, c, "cause/held", "") },
		"Get":     func(ctx context.Context) error { return get(ctx, c, "cause/held", "") },
		"Update": func(ctx context.Context) error {
			return c.Update(ctx, func(*lockledger.Tx) error { return nil }, lockledger.Exclusive("cause/held"), lockledger.Once("cause"))
		},
		"Commit": func(ctx context.Context) error {
			g, err := c.Acquire(t.Context(), lockledger.Exclusive("cause/free"))
			if <-ctx.Done(); err == nil {
				err = g.Commit(ctx)
			}
			return err
		},
		"Apply": func(ctx context.Context) error { <-ctx.Done(); return apply(ctx, c, "cause/a", "cause/b") },
		"List": func(ctx context.Context) (err error) {
			<-ctx.Done()
			for _, err = range c.List(ctx, "") { //nolint:revive // only the last counts
			}
			return err
		},
	}
	for name, call := range calls {
		for _, cause := range []error{lockledger.ErrAlreadyCommitted, &lockledger.ConditionError{Name: "another"}, lockledger.ErrUnknownOutcome, own} {
			ctx, cancel := context.WithCancelCause(t.Context())
			time.AfterFunc(10*time.Millisecond, func() { cancel(cause) })
			err := call(ctx)
			if _, foreign := errors.AsType[*lockledger.ConditionError](err); foreign || !errors.Is(err, context.Canceled) || errors.Is(err, cause) != errors.Is(cause, own) {
				t.Errorf("%s, cancelled by %q, gave %v", name, cause, err)
			}
		}
	}
}

// Were the function's error taken for Update's own, a job that has written nothing would be acknowledged as paid.
func TestAnotherCallsAnswerFromTheFunctionIsNotUpdatesOwn(t *testing.T) {
	c, own := openWorker(t), errors.New("the caller's own reason")
	other := lockledger.Once(time.Now().String())
	if _, err := c.Apply(t.Context(), other, lockledger.Add("nested/other", 1)); err != nil {
		t.Fatal(err)
	}
	update := func(f func() error) error {
		return c.Update(t.Context(), func(*lockledger.Tx) error { return f() }, lockledger.Exclusive("nested/own"))
	}
	err := update(func() error {
		_, err := c.Acquire(t.Context(), other)
		return errors.Join(own, &fs.PathError{Err: err})
	})
	if _, typed := errors.AsType[*fs.PathError](err); !typed || !errors.Is(err, own) || errors.Is(err, lockledger.ErrAlreadyCommitted) {
		t.Errorf("with another job's answer it gave %v", err)
	}
	if err := update(func() error { return session.Unknown(own) }); err == nil || errors.Is(err, lockledger.ErrUnknownOutcome) {
		t.Errorf("with another commit's doubt it gave %v", err)
	}
	// A function may still give one of the package's errors on purpose.
	if err := update(func() error { return lockledger.ErrAlreadyCommitted }); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		t.Errorf("with the function's own verdict it gave %v", err)
	}
}

// A server recovers from a handler's panic, and its client goes on renewing whatever it holds.
func TestAnObserverThatPanicsLeavesNoLockHeld(t *testing.T) {
	for _, step := range []string{"acquire", "hold"} {
		c, err := lockledger.Open(t.Context(), "cluster/worker", lockledger.WithObserver(func(e lockledger.Event) {
			if e.Step == step {
				panic("the observer's own")
			}
		}))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for _, call := range []call{readHeld, writeHeld} {
			func() {
				defer func() { _ = recover() }()
				t.Errorf("the call has returned %v", call(t.Context(), c, "observed/a", "observed/b"))
			}()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if err := writeHeld(ctx, openWorker(t), "observed/a", "observed/b"); err != nil {
				t.Fatalf("after a panic at %q, the next holder gets %v", step, err)
			}
		}
	}
}

// In an outage a client sends only a few frames, and keeps further commits to itself.
func TestACommitThatNeverLeftHasAKnownOutcome(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, shards := range []int{1, 2} {
		b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: shards})
		c, err := lockledger.Open(b.ctx, b.cluster.Profile(), b.way(), lockledger.WithLease(time.Minute))
		b.check(err)
		defer c.Close()
		grants := map[[2]string]*lockledger.Grant{}
		for i := range 2 * core.MaxInFlight {
			names := [2]string{b.on(0, fmt.Sprint("first", i)), b.on(1, fmt.Sprint("second", i))}
			grants[names], err = c.Acquire(b.ctx, lockledger.Exclusive(names[0]), lockledger.Exclusive(names[1]))
			b.check(err)
		}
		for _, n := range b.cluster.Nodes() {
			n.Pause()
		}
		var unsent [][2]string
		for names, g := range grants {
			g.Set(names[0], []byte("1"))
			g.Set(names[1], []byte("1"))
			ctx, cancel := context.WithTimeout(b.ctx, 10*time.Millisecond)
			if err := g.Commit(ctx); errors.Is(err, context.DeadlineExceeded) {
				unsent = append(unsent, names)
			}
			cancel()
		}
		for _, n := range b.cluster.Nodes() {
			n.Resume()
		}
		if len(unsent) == 0 {
			t.Errorf("with %d shards, every commit's outcome is unknown", shards)
		}
		for _, names := range unsent {
			b.has(names[0], "nil", names[1], "nil")
		}
	}
}
