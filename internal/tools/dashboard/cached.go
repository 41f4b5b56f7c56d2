package dashboard

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
)

const (
	// A page waits this long for a fresh answer, and then makes do with the last.
	patience = 250 * time.Millisecond
	// Nothing older is shown as current. It leaves time for two fetches that each wait for a hung witness.
	maxAge = 10 * time.Second
)

// isCurrent also reads the wall clock, since the monotonic one stops while a laptop sleeps.
func isCurrent(at time.Time) bool { return max(time.Since(at), time.Since(at.Round(0))) < maxAge }

// answer keeps the last good value beside a later error: evidence does not
// stop being true when the witnesses go down.
type answer[T any] struct {
	Value T
	At    time.Time // when Value was asked for; zero if there is none
	Err   error
	// LeftOut says which shards Value lacks, and why.
	LeftOut error
}

// Denied reports whether the profile's prefixes or expiry are why there is no answer.
func (a answer[T]) Denied() bool { return errors.Is(a.Err, session.ErrDenied) }

// partial is the error of a fetch whose value is good, but lacks some shards.
type partial struct{ error }

// ofSomeShards marks the error that package inspect returns beside the answers of the other shards.
func ofSomeShards(answered bool, err error) error {
	if answered && err != nil {
		return partial{err}
	}
	return err
}

// Current reports whether Value may be shown in the present tense.
func (a answer[T]) Current() bool { return a.Err == nil && isCurrent(a.At) }

func (a answer[T]) unless(err error) answer[T] {
	a.Err = cmp.Or(err, a.Err)
	return a
}

// derive makes something else of an answer's value, if it has one.
func derive[T, U any](a answer[T], f func(T) U) answer[U] {
	derived := answer[U]{At: a.At, Err: a.Err, LeftOut: a.LeftOut}
	if !a.At.IsZero() {
		derived.Value = f(a.Value)
	}
	return derived
}

type fetch[T any] func(context.Context) (T, error)

// cached is an answer that is fetched only while somebody looks, and for all of them at once.
type cached[T any] struct {
	fetch func() (T, error)
	every time.Duration

	mu       sync.Mutex
	last     answer[T]
	started  time.Time
	fetching chan struct{} // nil between fetches
}

func newCached[T any](ctx context.Context, every time.Duration, f fetch[T]) *cached[T] {
	return &cached[T]{fetch: func() (T, error) { return f(ctx) }, every: every}
}

// ask starts a fetch if one is due, and returns a function that waits for the answer.
func (c *cached[T]) ask() func() answer[T] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fetching == nil && time.Since(c.started) >= c.every {
		c.fetching, c.started = make(chan struct{}), time.Now()
		go c.refresh()
	}
	fetching, late := c.fetching, time.After(patience)
	return func() answer[T] {
		if fetching != nil {
			select {
			case <-fetching:
			case <-late:
			}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.last
	}
}

func (c *cached[T]) refresh() {
	value, err := c.fetch()
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, some := errors.AsType[partial](err); err == nil || some {
		c.last = answer[T]{Value: value, At: c.started, LeftOut: err}
	} else {
		c.last.Err = err
	}
	close(c.fetching)
	c.fetching = nil
}
