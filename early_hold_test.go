package lockledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/liar"
)

// This file tests Updates whose locks WithMaxHold takes back during a run on a receipt.

// starved is a context whose goroutine gets no processor time at one call of Err.
type starved struct {
	context.Context //nolint:containedctx // it is one
	meanwhile       func()
}

func (s *starved) Err() error {
	if f := s.meanwhile; f != nil {
		s.meanwhile = nil
		f()
	}
	return s.Context.Err()
}

func TestAnUpdateWhoseLocksGoBackJustBeforeItsCommitIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := farClient(t, nil, lockledger.WithEarlyCommits(), lockledger.WithMaxHold(time.Nanosecond))
	for range 3 {
		ctx := &starved{Context: t.Context()}
		err := c.Update(ctx, func(tx *lockledger.Tx) error {
			tx.Set("a", []byte("unsaved"))
			ctx.meanwhile = func() { expectFree(t.Context(), t, c) }
			return nil
		}, lockledger.Exclusive("a"))
		if expectFree(t.Context(), t, c); !errors.Is(err, lockledger.ErrLost) {
			t.Fatalf("nothing is written, and the caller got %v", err)
		}
	}
}

func TestAFunctionThatRunsTooLongOnAFalseValueIsNotRunAgain(t *testing.T) {
	t.Parallel()
	c := farClient(t, liar.FalseReceipt, lockledger.WithEarlyCommits(), lockledger.WithMaxHold(time.Nanosecond))
	for deceived := false; !deceived; {
		runs := 0
		err := c.Update(t.Context(), func(tx *lockledger.Tx) error {
			runs++
			deceived = deceived || string(tx.Value("a")) != trueValue
			expectFree(t.Context(), t, c)
			return nil
		}, lockledger.Exclusive("a"))
		if runs != 1 || !errors.Is(err, lockledger.ErrLost) {
			t.Fatalf("after %d runs, the caller got %v", runs, err)
		}
	}
}
