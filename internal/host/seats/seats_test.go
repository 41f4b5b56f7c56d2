package seats_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/host/seats"
)

type gate struct {
	seats.Gate
	silent [4]atomic.Bool
}

// start has n jobs enter and stay. It returns the count of those that are in.
func (g *gate) start(ctx context.Context, n int, shards ...uint16) *atomic.Int64 {
	in := new(atomic.Int64)
	for range n {
		go func() {
			if _, err := g.Enter(ctx, shards, func(n uint16) bool { return g.silent[n].Load() }, func() context.Context { return ctx }); err == nil {
				in.Add(1)
			}
		}()
		synctest.Wait()
	}
	return in
}

func TestAJobWaitsOnlyForItsOwnSilentShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		g.silent[1].Store(true)
		stuck := g.start(t.Context(), seats.Few+5, 0, 1, 2)
		g.silent[0].Store(true)
		later := g.start(t.Context(), 1, 0, 2)
		if later.Load() != 0 {
			t.Error("a job has begun for a silent shard")
		}
		g.silent[0].Store(false)
		if time.Sleep(time.Second); later.Load() != 1 || stuck.Load() != seats.Few {
			t.Errorf("%d jobs have begun for healthy shards, and %d for the dead one", later.Load(), stuck.Load())
		}
	})
}

func TestABacklogHoldsUpNoOtherCallerAndTwoFillAHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		for _, c := range []struct {
			ctx        context.Context
			lowest     uint16
			jobs, want int
		}{
			{t.Context(), 0, seats.PerShard + 1, seats.PerShard},
			{t.Context(), 1, seats.PerShard, seats.PerShard},
			{t.Context(), 2, 1, 0},
			{seats.For(t.Context(), new(seats.Caller)), 0, 1, 1},
		} {
			if in := g.start(c.ctx, c.jobs, c.lowest, 3).Load(); int(in) != c.want {
				t.Errorf("of %d jobs from shard %d, %d have begun", c.jobs, c.lowest, in)
			}
		}
	})
}
