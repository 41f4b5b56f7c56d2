package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file sets the scenes for the cheats against Get and Apply.

// shortRetention lets an id lapse in little over a minute.
const shortRetention = 5 * time.Second

// queueJobs keeps an Apply and then a Get waiting behind a reader, outside the recorded load.
func (t *trial) queueJobs(ctx context.Context) {
	c, err := t.open(ctx, t.cluster.Profile())
	t.problem(err)
	if err != nil {
		return
	}
	const name, pause = "queued", 10 * time.Millisecond
	// What fails here fails in the recorded load too.
	for _, job := range []func(){
		func() { _, _ = c.Apply(ctx, lockledger.Add(name, 1)) },
		func() { _, _ = c.Get(ctx, name) },
		func() {
			if g, err := c.Acquire(ctx, lockledger.Shared(name)); err == nil {
				time.Sleep(3 * pause)
				_ = g.Release(ctx)
			}
		},
	} {
		t.bystanders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				job()
			}
		})
	}
}

func payOnce(ctx context.Context, c *lockledger.Client, account string) error {
	_, err := c.Apply(ctx, lockledger.Add(account, 1), lockledger.Once("payment").Issued(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)))
	return err
}

// loseApplier has a worker send a payment to the leader alone and die. Another then makes the payment.
func (t *trial) loseApplier(ctx context.Context) error {
	profile, err := t.cluster.Enrol(silentProfile, cluster.Worker)
	if err != nil {
		return err
	}
	doomed, err := t.open(ctx, profile)
	if err != nil {
		return err
	}
	t.sleep(200 * time.Millisecond) // for the orders to arrive, and the client to hear what to cite
	for _, p := range t.silentWitnesses {
		_ = p.Close() // its worker is not to reach it again
	}
	brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	if err := payOnce(brief, doomed, "paid"); !errors.Is(err, lockledger.ErrUnknownOutcome) {
		return fmt.Errorf("the Apply that was to be kept back gave %w", err)
	}
	t.closeLinks()
	c, err := t.open(ctx, t.cluster.Profile())
	if err == nil {
		err = payOnce(ctx, c, "paid")
	}
	t.sleep(liar.LapsesWithin(shortRetention) - trialPatience/2)
	return err
}

// paidOnce also demands that the id had lapsed, since it would otherwise have stopped the second payment by itself.
func (t *trial) paidOnce(ctx context.Context) error {
	c, err := t.open(ctx, t.cluster.Profile())
	if err != nil {
		return err
	}
	if values, err := c.Get(ctx, "paid"); err != nil || string(values[0]) != "1" {
		return errors.Join(err, fmt.Errorf("the account has %q", values))
	}
	if err := payOnce(ctx, c, "another"); !errors.Is(err, lockledger.ErrTooOld) {
		return errors.Join(errors.New("the id has not lapsed"), err)
	}
	return nil
}
