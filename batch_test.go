package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// relay passes 5 from each account to the next, so each payment is funded only by the one before it.
func relay(prefix string, n int) (jobs [][]lockledger.Step) {
	for i := range n {
		from, to := fmt.Sprint(prefix, "/", i), fmt.Sprint(prefix, "/", i+1)
		jobs = append(jobs, []lockledger.Step{lockledger.Once(from), lockledger.Add(from, -5).AtLeast(0), lockledger.Add(to, 5)})
	}
	return jobs
}

// batch wants the outcomes by their places, and rest for all others.
func (b *bank) batch(ctx context.Context, jobs [][]lockledger.Step, stop, rest error, want map[int]error) {
	b.t.Helper()
	outcomes, err := b.Batch(ctx, jobs)
	if !errors.Is(err, stop) || len(outcomes) != len(jobs) {
		b.t.Fatalf("the batch gave %d outcomes and %v, want %v", len(outcomes), err, stop)
	}
	for i, o := range outcomes {
		own, listed := want[i]
		if !listed {
			own = rest
		}
		if !errors.Is(o.Err, own) || (o.Result == nil) == (own == nil) {
			b.t.Fatalf("job %d gave %v, want %v", i, o.Err, own)
		}
	}
}

func inEachCluster(t *testing.T, test func(b *bank, prefix string, jobs int)) {
	for shards, jobs := range map[int]int{1: 3000, 2: 30} {
		t.Run(strconv.Itoa(shards), func(t *testing.T) {
			eachWay(newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: shards, Gateways: new(1), Agents: new(1)}), func(way string, b *bank) {
				b.apply(nil, lockledger.Add(way+"/0", 5))
				test(b, way, jobs)
			})
		})
	}
}

func TestABatchKeepsItsOrderAmongOtherCalls(t *testing.T) {
	lengthy.Test(t)
	inEachCluster(t, func(b *bank, prefix string, n int) {
		ctx, stop := context.WithCancel(b.ctx)
		var rivals sync.WaitGroup
		other := b.open()
		for i := range 5 {
			rivals.Go(func() {
				for ctx.Err() == nil {
					if g, err := other.Acquire(ctx, lockledger.Exclusive(fmt.Sprint(prefix, "/", (i+1)*n/6))); err == nil {
						_ = g.Release(b.ctx)
					}
				}
			})
		}
		jobs := relay(prefix, n)
		jobs[7] = append(jobs[7], lockledger.Put(prefix+"/long", make([]byte, 600)))
		b.batch(b.ctx, jobs, nil, nil, nil)
		stop()
		rivals.Wait()
		b.has(fmt.Sprint(prefix, "/", n), "5")
		b.batch(b.ctx, jobs, nil, lockledger.ErrAlreadyCommitted, nil)
	})
}

func TestNoJobPassesOneThatWaits(t *testing.T) {
	lengthy.Test(t)
	inEachCluster(t, func(b *bank, prefix string, _ int) {
		jobs := relay(prefix, 6)
		jobs[1] = append(jobs[1], lockledger.Add(prefix+"/held", 1))
		// The job after this one has an ending before it, and must wait all the same.
		jobs[2] = []lockledger.Step{lockledger.Once(prefix + "/off"), lockledger.Add(prefix+"/0", 100)}
		jobs[3] = relay(prefix, 3)[2]
		jobs[4] = []lockledger.Step{lockledger.Once(prefix + "/unfunded"), lockledger.Add(prefix+"/0", -1).AtLeast(0)}
		jobs[5] = relay(prefix, 4)[3]
		b.check(b.CallOff(b.ctx, lockledger.Once(prefix+"/off")))
		held := b.hold(lockledger.Exclusive(prefix + "/held"))
		ctx, giveUp := context.WithCancel(b.ctx)
		go func() {
			b.awaitWaiterOn(prefix + "/held")
			time.Sleep(100 * time.Millisecond) // in which a wrong job would run
			giveUp()
		}()
		if outcomes, err := b.Batch(ctx, jobs); err == nil || outcomes[0].Err != nil || outcomes[1].Ended() || outcomes[3].Ended() {
			b.t.Fatalf("behind a holder: %v, %v", err, outcomes)
		}
		b.check(held.Release(b.ctx))
		outcomes, err := b.Batch(b.ctx, jobs)
		if b.check(err); !errors.Is(outcomes[2].Err, lockledger.ErrCalledOff) || outcomes[3].Err != nil || !errors.Is(outcomes[4].Err, lockledger.ErrCondition) {
			b.t.Fatalf("the repeat gave %v", outcomes)
		}
		b.has(prefix+"/4", "5", prefix+"/held", "1")
	})
}

func (b *bank) awaitWaiterOn(name string) {
	operator, err := profiles.LoadMember(b.cluster.Profile())
	for err == nil && b.ctx.Err() == nil {
		if locks, _ := inspect.Lock(b.ctx, operator, name); locks != nil && len(locks.Records) > 0 && locks.Records[0].Waiters > 0 {
			return
		}
	}
}

func TestOnlyAnEndingLetsABatchGoOn(t *testing.T) {
	lengthy.Test(t)
	inEachCluster(t, func(b *bank, prefix string, _ int) {
		skipped, done := lockledger.ErrSkipped, lockledger.ErrAlreadyCommitted
		b.batch(b.ctx, nil, nil, nil, nil)
		for _, bad := range [][]lockledger.Step{nil, {lockledger.Add("a", 1)}, {lockledger.Once("a")}, {lockledger.Once("a"), lockledger.Once("b"), lockledger.Add("a", 1)}} {
			b.batch(b.ctx, append(relay(prefix, 2), bad), lockledger.ErrInvalid, skipped, map[int]error{2: lockledger.ErrInvalid})
		}
		// A job that fails unsent may have waited long for that, so no other is tried.
		ended, end := context.WithCancel(b.ctx)
		end()
		b.batch(ended, relay(prefix, 4), context.Canceled, skipped, map[int]error{0: context.Canceled})
		b.apply(nil, lockledger.Once(prefix+"/taken"), lockledger.Put(prefix+"/text", []byte("x")))
		jobs := relay(prefix, 4)
		jobs[1] = []lockledger.Step{lockledger.Once(prefix + "/taken"), lockledger.Add("a", 1)}
		b.batch(b.ctx, jobs, lockledger.ErrIDReused, skipped, map[int]error{0: nil, 1: lockledger.ErrIDReused})
		jobs[1] = []lockledger.Step{lockledger.Once(prefix + "/sum"), lockledger.Add(prefix+"/text", 1)}
		b.batch(b.ctx, jobs, lockledger.ErrInvalid, skipped, map[int]error{0: done, 1: lockledger.ErrInvalid})
		b.batch(b.ctx, relay(prefix, 4), nil, nil, map[int]error{0: done})
	})
}

// A job that ran out of turn would be refused for good, so the last account shows whether any did.
func TestABatchKeepsItsOrderWhileNodesDie(t *testing.T) {
	lengthy.Test(t)
	const jobs = 10_000
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 1, Gateways: new(1), Agents: new(1)})
	victims := map[string]*local.Node{"direct": b.cluster.Coordinators[0], "gateway": b.cluster.Gateways[0], "agent": b.cluster.Agents[0]}
	watcher := b.open()
	eachWay(b, func(way string, b *bank) {
		b.apply(nil, lockledger.Add(way+"/0", 5))
		var killing sync.WaitGroup
		defer killing.Wait()
		killing.Go(func() {
			name := fmt.Sprint(way, "/", jobs/10)
			for r, err := watcher.Peek(b.ctx, name); err == nil && r.Value(name) == nil; {
				r, err = watcher.Peek(b.ctx, name)
			}
			if err := victims[way].Restart(); err != nil {
				t.Error(err)
			}
		})
		for _, err := b.Batch(b.ctx, relay(way, jobs)); err != nil; _, err = b.Batch(b.ctx, relay(way, jobs)) {
			if t.Log(way, err); !errors.Is(err, lockledger.ErrUnknownOutcome) && !errors.Is(err, lockledger.ErrUnavailable) || b.ctx.Err() != nil {
				t.Fatal(err)
			}
		}
		b.has(fmt.Sprint(way, "/", jobs), "5")
	})
}

// BenchmarkBatch times 10,000 dependent payments in one shard, and 200 in four.
func BenchmarkBatch(outer *testing.B) {
	for _, size := range []struct{ shards, jobs int }{{1, 10_000}, {4, 200}} {
		eachWay(newBank(outer, local.Options{Shards: size.shards, Gateways: new(1), Agents: new(1)}), func(way string, b *bank) {
			round := 0
			outer.Run(fmt.Sprintf("%d/%s", size.shards, way), func(t *testing.B) {
				for t.Loop() {
					round++
					prefix := fmt.Sprint(way, round)
					b.apply(nil, lockledger.Add(prefix+"/0", 5))
					b.batch(b.ctx, relay(prefix, size.jobs), nil, nil, nil)
				}
			})
		})
	}
}
