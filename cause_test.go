package lockledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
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

func TestAnApplyOfAnIDAloneAsksAboutIt(t *testing.T) {
	c := openWorker(t)
	for want, floor := range map[error]int64{lockledger.ErrAlreadyCommitted: 0, lockledger.ErrCondition: 1 << 40} {
		id := lockledger.Once(time.Now().String())
		_, _ = c.Apply(t.Context(), id, lockledger.Add("alone", 1).AtLeast(floor)) // the answer below shows its outcome
		if _, err := c.Apply(t.Context(), id); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
