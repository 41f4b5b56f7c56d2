package lockledger_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// Only the race detector can fail this. So that it sees the race, Close learns of the grant through the cluster alone.
func TestCloseDoesNotRaceWithTheGrantOfAnID(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1})
	c := b.open()
	var acquiring sync.WaitGroup
	defer acquiring.Wait()
	acquiring.Go(func() { _, _ = c.Acquire(b.ctx, lockledger.Once("job"), lockledger.Exclusive("a")) })
	for {
		g, err := b.TryAcquire(b.ctx, lockledger.Exclusive("a"))
		if errors.Is(err, lockledger.ErrBusy) {
			break
		}
		b.check(err)
		b.check(g.Release(b.ctx))
	}
	time.Sleep(200 * time.Millisecond)
	c.Close()
}
