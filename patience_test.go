package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// The hold ends only once the plain Applys have given up.
func TestOnlyAPatientApplyOutwaitsALongHold(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	holder, err := lockledger.Open(ctx, b.cluster.Profile(), b.way(), lockledger.WithLease(time.Minute))
	b.check(err)
	defer holder.Close()
	held := b.on(0, "held")
	g, err := holder.Acquire(ctx, lockledger.Exclusive("{"+held+"}"))
	b.check(err)
	others := []string{"{" + held + "}/beside", b.on(1, "elsewhere")}
	plain, insisted := make(chan error), make(chan error)
	for i, other := range others {
		go func() {
			_, err := holder.Apply(ctx, lockledger.Add("{"+held+"}", 100), lockledger.Add(other, 100))
			plain <- err
		}()
		go func() {
			tries := 0
			insisted <- patient.Insist(ctx, func(ctx context.Context) error {
				r, err := holder.Apply(ctx, lockledger.Once(fmt.Sprint("{", held, "}", i)), lockledger.Add("{"+held+"}", 1), lockledger.Add(other, 1))
				if tries++; err == nil && (tries > 1 || string(r.Value(other)) != "1") {
					return fmt.Errorf("%d tries have left %q", tries, r.Value(other))
				}
				return err
			})
		}()
	}
	time.Sleep(10 * time.Second)
	later := make(chan [][]byte)
	go func() {
		values, _ := holder.Get(ctx, "{"+held+"}")
		later <- values
	}()
	for range others {
		if err := <-plain; !errors.Is(err, lockledger.ErrUnavailable) || ctx.Err() != nil {
			t.Errorf("a plain Apply gave %v", err)
		}
	}
	time.Sleep(5 * time.Second) // past the ledger's window too
	b.check(g.Release(ctx))
	if values := <-later; len(values) != 1 || string(values[0]) != "2" {
		t.Errorf("a read that came after both has %q", values)
	}
	for range others {
		b.check(<-insisted)
	}
	b.ctx = ctx
	b.has("{"+held+"}", "2", others[0], "1", others[1], "1")
}

// If no try is told that the job is paid, the tries go on until the id has lapsed, and the next pays again.
func TestARepeatBehindAHoldIsToldThatItsJobIsPaid(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	for _, at := range [][2]int{{0, 0}, {0, 1}, {1, 0}} {
		name := b.on(at[1], fmt.Sprint("a", at))
		id := func(job string) lockledger.Lock { return b.idOn(at[0], job+name) }
		change, tooMuch, account := lockledger.Add(name, 1), lockledger.Add(name, -2).AtLeast(0), lockledger.Exclusive(name)
		b.apply(nil, id("applied"), change)
		b.apply(lockledger.ErrCondition, id("refused"), tooMuch)
		b.check(b.hold(id("committed"), account).Commit(b.ctx))
		b.check(b.hold(id("failed"), account).MarkFailed(b.ctx))
		_, err := b.Acquire(b.ctx, account)
		b.check(err)
		done, reused, other := lockledger.ErrAlreadyCommitted, lockledger.ErrIDReused, []lockledger.Lock{lockledger.Shared(b.on(at[1], "other"))}
		for _, c := range []struct {
			id              lockledger.Lock
			change          lockledger.Step
			beside          []lockledger.Lock
			toApply, toHeld error
		}{
			{id("applied"), change, nil, done, reused},
			{id("refused"), tooMuch, nil, lockledger.ErrCondition, reused},
			{id("applied"), tooMuch, other, reused, reused},
			{id("committed"), change, nil, reused, done},
			{id("failed"), change, nil, reused, lockledger.ErrJobFailed},
			{id("committed"), change, other, reused, reused},
		} {
			locks := append([]lockledger.Lock{c.id, account}, c.beside...)
			for call, try := range map[string]func(context.Context) error{
				"Apply":      func(ctx context.Context) error { _, err := b.Apply(ctx, c.id, c.change); return err },
				"Acquire":    func(ctx context.Context) error { _, err := b.Acquire(ctx, locks...); return err },
				"TryAcquire": func(ctx context.Context) error { _, err := b.TryAcquire(ctx, locks...); return err },
				"Update":     func(ctx context.Context) error { return b.Update(ctx, nil, locks...) },
			} {
				want := c.toHeld
				if call == "Apply" {
					want = c.toApply
				}
				ctx, cancel := context.WithTimeout(b.ctx, 5*time.Second)
				if err := try(ctx); !errors.Is(err, want) {
					t.Errorf("with the id and the record in shards %v, %s gave %v, want %v", at, call, err, want)
				}
				cancel()
			}
		}
	}
}

// A job with no record can still wait, for another of its ids.
func TestARepeatBehindAHeldIDIsToldHowItsOtherIDWasUsed(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	for _, at := range [][2]int{{0, 0}, {0, 1}, {1, 0}} {
		held, paid, off := b.idOn(at[0], fmt.Sprint("held", at)), b.idOn(at[1], fmt.Sprint("paid", at)), b.idOn(at[1], fmt.Sprint("off", at))
		// Across shards, the very same job would wait: the held id could be on its way to being saved too.
		b.apply(nil, paid, lockledger.Add("a", int64(1+at[0]+at[1])))
		b.check(b.CallOff(b.ctx, off))
		_, err := b.Acquire(b.ctx, held)
		b.check(err)
		for _, id := range []lockledger.Lock{paid, off} {
			for call, try := range map[string]func(context.Context) error{
				"Apply":      func(ctx context.Context) error { _, err := b.Apply(ctx, held, id, lockledger.Add("a", 1)); return err },
				"Acquire":    func(ctx context.Context) error { _, err := b.Acquire(ctx, held, id); return err },
				"TryAcquire": func(ctx context.Context) error { _, err := b.TryAcquire(ctx, held, id); return err },
			} {
				ctx, cancel := context.WithTimeout(b.ctx, 5*time.Second)
				if err := try(ctx); !errors.Is(err, lockledger.ErrIDReused) {
					t.Fatalf("with the ids in shards %v, called off: %v, %s gave %v", at, id == off, call, err)
				}
				cancel()
			}
		}
		b.check(b.hold(b.idOn(at[0], fmt.Sprint("new", at)), b.idOn(at[1], fmt.Sprint("newer", at))).MarkDone(b.ctx))
	}
}

// idOn returns an id that is in a shard.
func (b *bank) idOn(shard int, id string) lockledger.Lock {
	for int(b.cluster.File.ShardOf([]byte(wire.OncePrefix+id))) != shard {
		id += "+"
	}
	return lockledger.Once(id)
}

func TestAnApplyThatWaitsWithoutLimitHearsThatItsJobWasPaidMeanwhile(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1})
	id, account := lockledger.Once("job"), lockledger.Exclusive("a")
	holder := b.hold(account)
	go func() { _, _ = b.Apply(b.ctx, id, lockledger.Add("a", 1)) }() // the first delivery
	time.Sleep(time.Second)
	go func() { _, _ = b.Acquire(b.ctx, account) }() // for good
	time.Sleep(time.Second)
	time.AfterFunc(time.Second, func() { _ = holder.Release(b.ctx) })
	ctx, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	if err := patient.Insist(ctx, func(ctx context.Context) error {
		_, err := b.Apply(ctx, id, lockledger.Add("a", 1))
		return err
	}); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		t.Errorf("it gave %v", err)
	}
}
