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
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// This file tests Applys across shards that name one busy record.

// withFeeAccount gives a test one in each shard in turn, for each way to the cluster.
func withFeeAccount(t *testing.T, test func(b *bank, prefix, fees string)) {
	whole := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 3, Gateways: new(1), Agents: new(1)})
	eachWay(whole, func(way string, b *bank) {
		for shard := range 3 {
			prefix := fmt.Sprint(way, shard, "/")
			test(b, prefix, b.on(shard, prefix+"fees"))
		}
	})
}

func TestTransfersToAFeeAccountAreEachWholeAndInOneOrder(t *testing.T) {
	lengthy.Test(t)
	const transfers = 90
	withFeeAccount(t, func(b *bank, prefix, fees string) {
		cursor, err := b.Cursor(b.ctx)
		b.check(err)
		var calls sync.WaitGroup
		results := make([]*lockledger.Result, transfers)
		for i := range transfers {
			calls.Go(func() { results[i] = b.payFee(prefix, fees, i) })
		}
		calls.Wait()
		paid := 0
		for commit, err := range b.Changes(b.ctx, prefix, cursor, lockledger.UntilNow()) {
			b.check(err)
			i, _ := strconv.Atoi(commit.Once[len(prefix):])
			paid++
			for _, w := range commit.Writes {
				if r := results[i]; commit.Partial || len(commit.Writes) != 3 || r == nil || string(r.Value(w.Name)) != string(w.New) || r.Version(w.Name) != w.Version {
					t.Fatalf("%s: the feed has %+v, unlike the call's result", prefix, commit)
				} else if w.Name == fees && string(w.New) != strconv.Itoa(paid) {
					t.Fatalf("%s: commit %d leaves %s in fees", prefix, paid, w.New)
				}
			}
		}
		if b.has(fees, strconv.Itoa(paid)); paid != transfers*2/3 {
			t.Fatalf("%s: %d fees are paid", prefix, paid)
		}
	})
}

// payFee makes the ith transfer, and repeats it. Every third is refused.
func (b *bank) payFee(prefix, fees string, i int) *lockledger.Result {
	from, to := fmt.Sprint(prefix, "from/", i), fmt.Sprint(prefix, "to/", i)
	steps := []lockledger.Step{lockledger.Once(fmt.Sprint(prefix, i)), lockledger.Add(from, -5).AtLeast(int64(-5 * (i % 3))), lockledger.Add(to, 4), lockledger.Add(fees, 1)}
	r, err := b.Apply(b.ctx, steps...)
	_, again := b.Apply(b.ctx, steps...)
	if i%3 == 0 {
		if unmet, _ := errors.AsType[*lockledger.ConditionError](err); unmet == nil || unmet.Name != from || !errors.Is(again, lockledger.ErrCondition) {
			b.t.Errorf("%s%d gives %v, and then %v", prefix, i, err, again)
		}
	} else if err != nil || !errors.Is(again, lockledger.ErrAlreadyCommitted) {
		b.t.Errorf("%s%d gives %v, and then %v", prefix, i, err, again)
	} else if peeked, err := b.Peek(b.ctx, to); err != nil || string(peeked.Value(to)) != "4" {
		b.t.Errorf("after %s%d, a peek misses its write: %v", prefix, i, err)
	} else if _, err := verify.Proof(b.cluster.File, r.Proof()); err != nil {
		b.t.Errorf("the proof of %s%d: %v", prefix, i, err)
	}
	return r
}

func TestReadersOfAllTheBooksDeadlockWithNoTransferToAFeeAccount(t *testing.T) {
	lengthy.Test(t)
	withFeeAccount(t, func(b *bank, prefix, fees string) {
		names := append(accounts(prefix, 6), fees)
		var calls sync.WaitGroup
		for _, payer := range names[:6] {
			calls.Go(func() {
				for range 5 {
					if _, err := b.Apply(b.ctx, lockledger.Add(payer, -1), lockledger.Add(fees, 1)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		for range 5 {
			r, err := b.Read(b.ctx, names...)
			b.check(err)
			var sum int64
			for _, name := range names {
				n, _ := r.Int(name)
				sum += n
			}
			if sum != 0 {
				t.Errorf("%s: the books are out by %d", prefix, sum)
			}
		}
		calls.Wait()
		b.has(fees, "30")
	})
}

// The agent's calls are patient. One may still get an unknown outcome if its home is slow just then, so it has until the test's deadline.
func TestAPatientApplyThatGivesUpAtAFeeAccountLearnsThatItWroteNothing(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Agents: new(0)})
	fees := b.on(1, "fees")
	holder := b.hold(lockledger.Exclusive(fees))
	var first sync.WaitGroup
	first.Go(func() { b.apply(nil, lockledger.Add(b.on(0, "first"), -1), lockledger.Add(fees, 1)) })
	b.awaitWaiterOn(fees)
	err := lockledger.ErrUnknownOutcome
	for n := 0; errors.Is(err, lockledger.ErrUnknownOutcome) && b.ctx.Err() == nil; n++ {
		ctx, cancel := context.WithCancel(new(patient.Call).In(b.ctx))
		time.AfterFunc(200*time.Millisecond, cancel)
		_, err = b.Apply(ctx, lockledger.Add(b.on(0, fmt.Sprint(n)), -1).AtLeast(0), lockledger.Add(fees, 1))
	}
	if !errors.Is(err, context.Canceled) {
		t.Errorf("it gives %v", err)
	}
	b.check(holder.Release(b.ctx))
	first.Wait()
	b.has(fees, "1")
}
