package e2e

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func plus(value []byte, amount int) []byte {
	n, _ := strconv.Atoi(string(value)) // no value is zero
	return []byte(strconv.Itoa(n + amount))
}

func TestUpdateLosesNoChange(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c, a, b := open(ctx, t, cl.profile()), fresh(), fresh()
		pay := func(job, from, to string) error {
			return c.Update(ctx, func(tx *lockledger.Tx) error {
				tx.Set(from, plus(tx.Value(from), -25))
				tx.Set(to, plus(tx.Value(to), 24))
				return nil
			}, lockledger.Exclusive(from), lockledger.Exclusive(to), lockledger.Once(job))
		}
		job := fresh()
		must(t, pay(job, a, b))
		wantError(t, pay(job, a, b), lockledger.ErrAlreadyCommitted)
		must(t, pay(fresh(), a, a))
		wantError(t, c.Update(ctx, func(tx *lockledger.Tx) error {
			payer, payee := tx.Value(a), tx.Value(a)
			tx.Set(a, plus(payer, -25))
			tx.Set(a, plus(payee, 25))
			return nil
		}, lockledger.Exclusive(a)), lockledger.ErrInvalid)
		wantValue(ctx, t, c, a, "-26")
		wantValue(ctx, t, c, b, "24")
	})
}

func TestAnUpdateThatFailsLeavesNothing(t *testing.T) {
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c, name, refused := open(ctx, t, cl.profile()), fresh(), errors.New("refused")
		locks := []lockledger.Lock{lockledger.Exclusive(name), lockledger.Once(fresh())}
		update := func(value []byte, end func() error) (err error) {
			defer func() {
				if p := recover(); p != nil {
					err, _ = p.(error)
				}
			}()
			return c.Update(ctx, func(tx *lockledger.Tx) error {
				tx.Set(name, append(tx.Value(name), value...))
				return end()
			}, locks...)
		}
		wantError(t, update([]byte("error"), func() error { return refused }), refused)
		wantError(t, update([]byte("panic"), func() error { panic(refused) }), refused)
		wantError(t, update(make([]byte, lockledger.MaxValue+1), func() error { return nil }), lockledger.ErrTooLarge)
		must(t, update([]byte("done"), func() error { return nil }))
		wantValue(ctx, t, c, name, "done")
	})
}

func TestUpdateStartsAgainFromWhatAnotherHasWritten(t *testing.T) {
	ctx, cl := begin(t), common(t)
	profile, links := cl.distantProfile(t)
	c, other, name, runs := open(ctx, t, profile, lockledger.WithLease(time.Second)), open(ctx, t, cl.profile()), fresh(), 0
	must(t, c.Update(ctx, func(tx *lockledger.Tx) error {
		if runs++; runs == 1 {
			links.Cut()
			must(t, put(ctx, other, name, "100"))
			links.Heal()
		}
		tx.Set(name, plus(tx.Value(name), 1))
		return nil
	}, lockledger.Exclusive(name)))
	wantValue(ctx, t, other, name, "101")
}

func TestAGrantThatIsHeldTooLongIsLostAndThenPassesOn(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		const most = 200 * time.Millisecond
		c, other := open(ctx, t, cl.profile(), lockledger.WithMaxHold(most)), open(ctx, t, cl.profile())
		a, b, read := fresh(), fresh(), fresh()
		g, reading := acquire(ctx, t, c, lockledger.Exclusive(a), lockledger.Exclusive(b)), acquire(ctx, t, c, lockledger.Shared(read))
		if left := g.Remaining(); left > most {
			t.Errorf("%v remain of at most %v", left, most)
		}
		g.Set(a, []byte("late"))
		must(t, put(ctx, other, b, "next"))
		must(t, put(ctx, other, read, "next"))
		if g.Remaining() != 0 {
			t.Error("the record has passed on, and the grant is not lost")
		}
		wantError(t, g.Commit(ctx), lockledger.ErrLost)
		wantError(t, reading.Release(ctx), lockledger.ErrLost)
		wantValue(ctx, t, other, a, "")
	})
}

func TestAnObserverSeesEachStep(t *testing.T) {
	ctx, name := begin(t), fresh()
	var steps []string
	var longest time.Duration
	c := open(ctx, t, common(t).profile(), lockledger.WithObserver(func(e lockledger.Event) {
		if steps = append(steps, e.Step); errors.Is(e.Err, lockledger.ErrBusy) {
			steps = append(steps, "busy")
		} else if e.Step == "hold" {
			longest = max(longest, e.Took)
		}
	}))
	g := acquire(ctx, t, c, lockledger.Exclusive(name))
	_, err := c.TryAcquire(ctx, lockledger.Shared(name))
	wantError(t, err, lockledger.ErrBusy)
	time.Sleep(20 * time.Millisecond)
	must(t, g.Commit(ctx))
	must(t, g.Release(ctx))
	must(t, acquire(ctx, t, c, lockledger.Shared(name)).Release(ctx))
	if want := []string{"acquire", "acquire", "busy", "hold", "commit", "acquire", "hold", "release"}; !slices.Equal(steps, want) || longest < 20*time.Millisecond {
		t.Errorf("it saw %q and a hold of %v, want %q", steps, longest, want)
	}
}
