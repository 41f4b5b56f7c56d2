package lockledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
)

// hide runs one step of a job as a pool of workers does, in which a panic ends only that step.
func hide(step func()) {
	defer func() { _ = recover() }()
	step()
}

func TestAJobWithARefusedStepIsNotSaved(t *testing.T) {
	type records interface {
		Value(name string) []byte
		Set(name string, value []byte)
	}
	c, ctx := openWorker(t), t.Context()
	locks := []lockledger.Lock{lockledger.Exclusive("spoiled/payer"), lockledger.Shared("spoiled/shared"), lockledger.Once(time.Now().String())}
	for slip, step := range map[string]func(records){
		"set a shared record": func(r records) { r.Set("spoiled/shared", nil) },
		"set another record":  func(r records) { r.Set("spoiled/other", nil) },
		"read another record": func(r records) { r.Value("spoiled/other") },
	} {
		expectInvalid := func(call string, err error) {
			if !errors.Is(err, lockledger.ErrInvalid) {
				t.Fatalf("the job failed to %s, and %s gave %v", slip, call, err)
			}
		}
		expectInvalid("Update", c.Update(ctx, func(tx *lockledger.Tx) error {
			tx.Set("spoiled/payer", []byte("debit"))
			hide(func() { step(tx) })
			return nil
		}, locks...))

		g, err := c.Acquire(ctx, locks...)
		if err != nil || g.Value("spoiled/payer") != nil {
			t.Fatalf("the id or the debit has been saved: %v", err)
		}
		hide(func() { step(g) })
		expectInvalid("MarkDone", g.MarkDone(ctx))
		g.Set("spoiled/payer", []byte("debit"))
		expectInvalid("Commit", g.Commit(ctx))
		if err := g.Release(ctx); err != nil {
			t.Fatal(err)
		}
	}
}
