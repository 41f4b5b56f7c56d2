// Package crew does short tasks on a few goroutines, for callers that are thousands.
//
// Go's collector shrinks the stack of each idle goroutine, and its next deep call grows that again. If every
// caller did its own TLS and signatures, that would be most of each collection. See journal/workers-stacks.md.
package crew

import (
	"runtime"
	"slices"
	"sync"
)

// Another goroutine joins only for this many tasks, since to wake a thread costs as much as one of them.
const tasksEach = 8

// Task must not wait for anything but a mutex.
type Task interface{ Run() }

var (
	mu      sync.Mutex
	queue   []Task
	next    int // in the queue
	working int
)

// Do has a task run soon. Tasks begin in the order in which they came.
func Do(t Task) {
	mu.Lock()
	queue = append(queue, t)
	joins := len(queue)-next > working*tasksEach && (working == 0 || working < runtime.GOMAXPROCS(0))
	if joins {
		working++
	}
	if mu.Unlock(); joins {
		go work()
	}
}

func work() {
	mu.Lock()
	for next < len(queue) {
		t := queue[next]
		if queue[next], next = nil, next+1; next >= len(queue)-next {
			queue, next = slices.Delete(queue, 0, next), 0
		}
		mu.Unlock()
		t.Run()
		mu.Lock()
	}
	working--
	mu.Unlock()
}
