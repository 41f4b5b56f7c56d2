package dashboard

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// A page in view asks each second. After this long without, another may have its place.
	inView = 3 * time.Second
	// It is kept this long in any case, so that a look at another tab costs no new replay.
	shelved = time.Minute
)

// shelf holds a bounded number of cached answers, each about one record, session or search.
type shelf[K comparable, T any] struct {
	room int
	open func(key K) (*cached[T], context.CancelFunc)

	mu    sync.Mutex
	items map[K]*item[T]
}

type item[T any] struct {
	*cached[T]
	asked  time.Time
	stop   context.CancelFunc
	expiry *time.Timer
}

func newShelf[K comparable, T any](ctx context.Context, room int, fetchOf func(key K) fetch[T]) *shelf[K, T] {
	return &shelf[K, T]{room: room, items: map[K]*item[T]{}, open: func(key K) (*cached[T], context.CancelFunc) {
		ctx, stop := context.WithCancel(ctx)
		return newCached(ctx, sampleEvery, fetchOf(key)), stop
	}}
}

// ask is cached.ask. An empty key has no answer.
func (s *shelf[K, T]) ask(key K) func() answer[T] {
	var empty K
	if key == empty {
		return func() (none answer[T]) { return none }
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	it := s.items[key]
	if it == nil && !s.makeRoom() {
		return func() answer[T] {
			return answer[T]{Err: fmt.Errorf("%d others are in view, and this one starts when one is closed", s.room)}
		}
	}
	if it == nil {
		it = new(item[T])
		it.cached, it.stop = s.open(key)
		it.expiry = time.AfterFunc(shelved, func() { s.expire(key, it) })
		s.items[key] = it
	}
	it.asked = time.Now()
	it.expiry.Reset(shelved)
	return it.ask()
}

func (s *shelf[K, T]) makeRoom() bool {
	for key, it := range s.items {
		if len(s.items) == s.room && time.Since(it.asked) > inView {
			s.remove(key)
		}
	}
	return len(s.items) < s.room
}

func (s *shelf[K, T]) remove(key K) {
	s.items[key].expiry.Stop()
	s.items[key].stop()
	delete(s.items, key)
}

func (s *shelf[K, T]) expire(key K, it *item[T]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.items[key] == it {
		s.remove(key)
		go debug.FreeOSMemory() // an idle process would keep a replay's gigabytes for minutes
	}
}
