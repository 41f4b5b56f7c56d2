package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// A worker is cut off in the middle of a call, another does its job, and the id lapses. The call then finds
// that it has lost its locks. Its next attempt must not take the lapsed id for one that was never used.
func TestACallThatStartsAgainAfterItsIDHasLapsedPaysNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const retention = time.Second
	ctx, cancel := context.WithTimeout(t.Context(), liar.LapsesWithin(retention)+2*patience)
	defer cancel()
	dir := t.TempDir()
	must(t, local.Create(dir, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Retention: retention}))
	cl := ownCluster(t, dir)
	file, err := profiles.Load(filepath.Join(dir, "cluster.json"))
	must(t, err)
	profile, link := cl.distantProfile(t)
	near, far, inShard := open(ctx, t, cl.profile()), open(ctx, t, profile), file.Probes()
	payer, payee, counter := "{"+inShard[0]+"}/payer", "{"+inShard[1]+"}/payee", "{"+inShard[0]+"}/counter"

	issued := time.Now()
	apply := func(c *lockledger.Client) error {
		_, err := c.Apply(ctx, lockledger.Add(payer, -1), lockledger.Add(payee, 1), lockledger.Once(payer).Issued(issued))
		return err
	}
	update := func(c *lockledger.Client, meanwhile func()) error {
		return c.Update(ctx, func(tx *lockledger.Tx) error {
			meanwhile()
			n, _ := strconv.Atoi(string(tx.Value(counter)))
			tx.Set(counter, []byte(strconv.Itoa(n+1)))
			return nil
		}, lockledger.Exclusive(counter), lockledger.Once(counter).Issued(issued))
	}
	holder, applied, updated := acquire(ctx, t, near, lockledger.Shared(payee)), make(chan error, 1), make(chan error, 1)
	running, healed := make(chan struct{}, 10), make(chan struct{})
	go func() { applied <- apply(far) }()
	go func() { updated <- update(far, func() { running <- struct{}{}; <-healed }) }()
	<-running
	eventually(ctx, t, "the Apply to wait in its second shard", func() bool {
		g, err := near.TryAcquire(ctx, lockledger.Shared(payee))
		return errors.Is(err, lockledger.ErrBusy) || err == nil && g.Release(ctx) != nil
	})
	link.Blackhole()
	must(t, errors.Join(holder.Release(ctx), apply(near), update(near, func() {})))
	time.Sleep(liar.LapsesWithin(retention))
	link.Heal()
	close(healed)

	wantError(t, <-applied, lockledger.ErrUnavailable) // it waits for only 54 s
	wantError(t, <-updated, lockledger.ErrTooOld)
	if values, err := near.Get(ctx, payee, counter); err != nil || string(values[0]) != "1" || string(values[1]) != "1" {
		t.Errorf("each job was to be done once, and they left %q: %v", values, err)
	}
}
