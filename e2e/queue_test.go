package e2e

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestCancelRacesTheGrant(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	holder, canceller := open(ctx, t, common(t).profile()), open(ctx, t, common(t).profile())
	name, rng := fresh(), rand.New(rand.NewPCG(1, 1))
	writes := 0
	for range 100 {
		// The canceller's session lives on, so a grant that it leaked would block this for good.
		started := time.Now()
		held := acquire(ctx, t, holder, lockledger.Exclusive(name))
		round := time.Since(started)

		waiting, cancel := context.WithCancel(ctx)
		w := startAcquire(waiting, canceller, lockledger.Exclusive(name))
		time.AfterFunc(time.Duration(rng.Int64N(int64(3*round))), cancel)
		must(t, held.Release(ctx))
		if err := w.result(); err != nil {
			wantError(t, err, context.Canceled)
			continue
		}
		<-waiting.Done() // a grant outlives the context that it was asked under
		add(w.grant, name, 1)
		must(t, w.grant.Commit(ctx))
		writes++
	}
	if got := number(acquire(ctx, t, holder, lockledger.Exclusive(name)).Value(name)); got != writes {
		t.Errorf("the record counts %d writes, want %d", got, writes)
	}
}

func TestCancelLeavesTheQueue(t *testing.T) {
	ctx := begin(t)
	c, name := open(ctx, t, common(t).profile()), fresh()
	acquire(ctx, t, c, lockledger.Shared(name))
	waiting, cancel := context.WithCancel(ctx)
	writer := enqueue(waiting, t, c, lockledger.Exclusive(name))
	reader := enqueue(ctx, t, c, lockledger.Shared(name))
	wantWaiting(ctx, t, c, writer, reader)
	cancel()
	wantError(t, writer.result(), context.Canceled)
	reader.granted(t)
}

func TestSessionEndsWhileWaiting(t *testing.T) {
	ctx := begin(t)
	a, b, c := open(ctx, t, common(t).profile()), open(ctx, t, common(t).profile()), open(ctx, t, common(t).profile())
	name := fresh()
	held := acquire(ctx, t, a, lockledger.Exclusive(name))
	second := enqueue(ctx, t, b, lockledger.Exclusive(name))
	third := enqueue(ctx, t, c, lockledger.Exclusive(name))
	must(t, b.Close())
	wantError(t, second.result(), lockledger.ErrClosed)
	wantWaiting(ctx, t, c, third)
	must(t, held.Release(ctx))
	third.granted(t)
}

func TestReaderBetweenWriters(t *testing.T) {
	ctx := begin(t)
	c, other := open(ctx, t, common(t).profile()), open(ctx, t, common(t).profile())
	name := fresh()
	w1 := acquire(ctx, t, c, lockledger.Exclusive(name))
	r1 := enqueue(ctx, t, other, lockledger.Shared(name))
	w2 := enqueue(ctx, t, c, lockledger.Exclusive(name))
	r2 := enqueue(ctx, t, other, lockledger.Shared(name))

	token := w1.Token(name)
	next := func(w *waiter, version uint64, behind ...*waiter) *lockledger.Grant {
		t.Helper()
		g := w.granted(t)
		if g.Token(name) <= token || g.Version(name) != version {
			t.Fatalf("got token %d at version %d, want one above %d at version %d", g.Token(name), g.Version(name), token, version)
		}
		token = g.Token(name)
		wantWaiting(ctx, t, other, behind...)
		return g
	}
	add(w1, name, 1)
	must(t, w1.Commit(ctx))
	g := next(r1, 1, w2, r2)
	if !isBusy(ctx, t, c, lockledger.Shared(name)) {
		t.Fatal("a reader's TryAcquire went ahead of a waiting writer")
	}
	must(t, g.Release(ctx))
	g = next(w2, 1, r2)
	add(g, name, 1)
	must(t, g.Commit(ctx))
	next(r2, 2)
}

func TestOneNamePrefixesAnother(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c, base := open(ctx, t, cl.profile()), fresh()
		names := []string{base + "/1", base, base + "/", base + "/10", base + "/1/x", base + "//1", base + "/1 ", base + "/1\x00", base + "/é", base + "/e\u0301"}
		var grants []*lockledger.Grant
		for _, name := range names {
			g, err := c.TryAcquire(ctx, lockledger.Exclusive(name))
			must(t, err)
			grants = append(grants, g)
		}
		for i, g := range grants {
			g.Set(names[i], []byte(names[i]))
			must(t, g.Commit(ctx))
		}
		for _, name := range names {
			g := acquire(ctx, t, c, lockledger.Shared(name))
			if string(g.Value(name)) != name || g.Version(name) != 1 {
				t.Errorf("%q holds %q at version %d", name, g.Value(name), g.Version(name))
			}
		}
	})
}

func TestTwoGoroutinesOneClient(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c, name := open(ctx, t, common(t).profile()), fresh()
	first := acquire(ctx, t, c, lockledger.Exclusive(name))
	second := enqueue(ctx, t, c, lockledger.Exclusive(name))
	wantWaiting(ctx, t, c, second)
	must(t, first.Release(ctx))
	g := second.granted(t)

	must(t, first.Release(ctx))
	if first.Commit(ctx) == nil {
		t.Error("a released grant was committed")
	}
	if !isBusy(ctx, t, c, lockledger.Shared(name)) {
		t.Fatal("releasing the first grant again freed the second")
	}
	add(g, name, 1)
	must(t, g.Commit(ctx))
	wantValue(ctx, t, c, name, "1")
}

func TestOppositeTransfers(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		const pairs, rounds = 6, 20 // so that some pairs lie across shards
		clients := []*lockledger.Client{open(ctx, t, cl.profile()), open(ctx, t, cl.profile())}
		var group errgroup.Group
		var accounts [pairs][2]string
		for p := range accounts {
			accounts[p] = [2]string{fresh(), fresh()}
			for side, c := range clients {
				from, to := accounts[p][side], accounts[p][1-side]
				group.Go(func() error {
					for range rounds {
						g, err := c.Acquire(ctx, lockledger.Exclusive(from), lockledger.Exclusive(to))
						if err != nil {
							return err
						}
						add(g, from, -1-side)
						add(g, to, 1+side)
						if err := g.Commit(ctx); err != nil {
							return err
						}
					}
					return nil
				})
			}
		}
		must(t, group.Wait())
		for _, pair := range accounts {
			wantValue(ctx, t, clients[0], pair[0], strconv.Itoa(rounds))
			wantValue(ctx, t, clients[0], pair[1], strconv.Itoa(-rounds))
		}
	})
}

func TestFailedAttemptLeavesNothingHeld(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c, other := open(ctx, t, cl.profile()), open(ctx, t, cl.profile())
		locks := make([]lockledger.Lock, 8)
		for i := range locks {
			locks[i] = lockledger.Exclusive(fresh())
		}
		for _, taken := range locks {
			held := acquire(ctx, t, other, taken)
			_, err := c.TryAcquire(ctx, locks...)
			wantError(t, err, lockledger.ErrBusy)
			brief, cancel := context.WithTimeout(ctx, 30*time.Millisecond)
			_, err = c.Acquire(brief, locks...)
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) {
				wantError(t, err, lockledger.ErrUnavailable)
			}
			must(t, held.Release(ctx))
			must(t, acquire(ctx, t, other, locks...).Release(ctx))
		}
	})
}
