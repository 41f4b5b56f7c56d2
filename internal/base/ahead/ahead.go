// Package ahead prepares the next items of a sequence on other cores, while the caller uses this one.
package ahead

import (
	"iter"
	"sync"
	"sync/atomic"
)

// Of runs seq on a goroutine of its own, at most n items ahead of the loop. Seq has returned when the loop ends.
func Of[T any](seq iter.Seq[T], n int) iter.Seq[T] {
	return func(yield func(T) bool) {
		items, stop := make(chan T, n), make(chan struct{})
		var running sync.WaitGroup
		defer running.Wait()
		defer close(stop)
		running.Go(func() {
			defer close(items)
			for item := range seq {
				select {
				case items <- item:
				case <-stop:
					return
				}
			}
		})
		for item := range items {
			if !yield(item) {
				return
			}
		}
	}
}

// Map yields f of each input, in order, and works out the next n meanwhile. With n at
// zero it starts no goroutine. Every call of f has returned when the loop ends.
func Map[In, Out any](inputs []In, n int, f func(In) Out) iter.Seq2[In, Out] {
	return func(yield func(In, Out) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		var begun []func() Out
		for i, input := range inputs {
			for next := i + len(begun); next < len(inputs) && len(begun) <= n; next++ {
				result := sync.OnceValue(func() Out { return f(inputs[next]) })
				begun = append(begun, result)
				if next > i {
					running.Go(func() { result() })
				}
			}
			if !yield(input, begun[0]()) {
				return
			}
			begun[0], begun = nil, begun[1:]
		}
	}
}

// Each calls do with each number below n, on up to so many threads, of which the caller's is one.
func Each(n, threads int, do func(int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var others sync.WaitGroup
	for range min(n, threads) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}
