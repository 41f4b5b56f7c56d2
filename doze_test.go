package lockledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
)

// inBubble runs a test on a fake clock. No channel may cross into or out of that, and two collections empty the pool of listeners.
func inBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	empty := func() { runtime.GC(); runtime.GC() }
	empty()
	defer empty()
	synctest.Test(t, test)
}

// waiting begins a wait for locks, in a client that has no cluster.
func waiting(ctx context.Context, busy bool) (*Grant, <-chan error) {
	g := &Grant{client: &Client{watch: &watch{busy: busy}, shards: []shard{{session: new(session.Session)}}}}
	result := make(chan error, 1)
	go func() { result <- g.awaitLocks(ctx) }()
	synctest.Wait()
	return g, result
}

func TestOnlyABusyClientNoticesACancellationLate(t *testing.T) {
	for busy, want := range map[bool]time.Duration{false: 0, true: watchEvery} {
		inBubble(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			_, result := waiting(ctx, busy)
			began := time.Now()
			cancel()
			if err := <-result; !errors.Is(err, context.Canceled) || time.Since(began) != want {
				t.Errorf("busy %v: %v after %v, want a cancellation after %v", busy, err, time.Since(began), want)
			}
		})
	}
}

func TestACallThatDozesMeetsItsDeadlineExactly(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for limit := time.Millisecond; limit < time.Hour; limit += limit / 2 {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			_, result := waiting(ctx, true)
			if err := <-result; !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != limit {
				t.Errorf("%v after %v, want the deadline of %v", err, time.Since(began), limit)
			}
			cancel()
		}
	})
}

func TestACallThatIsCancelledAsItDozesGetsNoLocks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		g, result := waiting(ctx, true)
		cancel()
		(*watcher)(g).Granted()
		if err := <-result; !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, want a cancellation", err)
		}
	})
}

func TestALongWaitKeepsNoTimerRunning(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g, result := waiting(t.Context(), true)
		time.Sleep(time.Second)
		synctest.Wait()
		if w := g.client.watch; w.running || w.busy {
			t.Errorf("after a second, running is %v and busy %v", w.running, w.busy)
		}
		(*watcher)(g).Granted()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

// A call that woke without its own event would go on as if its locks were held. Many events here come just as the timer looks.
func TestCallsThatDozeWakeAtTheirOwnEventsOnly(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := &Client{watch: new(watch)}
		var callers sync.WaitGroup
		for i := range uint64(3000) {
			callers.Go(func() {
				g, random := &Grant{client: c}, rand.New(rand.NewPCG(i, 0))
				for range 5 {
					began, after := time.Now(), time.Duration(random.IntN(3*maxLooks))*watchEvery/2
					time.AfterFunc(after, g.signal)
					if err := g.await(t.Context()); err != nil || time.Since(began) != after {
						t.Errorf("%v after %v, for an event after %v", err, time.Since(began), after)
					}
				}
			})
		}
		synctest.Wait()
		c.watch.mu.Lock()
		if len(c.watch.fresh) == 0 {
			t.Error("no call dozes")
		}
		c.watch.mu.Unlock()
		callers.Wait()
	})
}
