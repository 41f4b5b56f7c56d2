package shell

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The test holds the lock as a thread does that the kernel has set aside.
func TestCallersDoNotQueueForTheInbox(t *testing.T) {
	const callers = 1000
	var in inbox
	in.init()
	in.mu.Lock()
	back := make(chan struct{}, callers)
	for range callers {
		go func() {
			in.put(event{task: Func(func() {})}, false, byOwner)
			back <- struct{}{}
		}()
	}
	for n := range callers - 1 {
		select {
		case <-back:
		case <-time.After(30 * time.Second):
			t.Fatalf("%d callers wait for the lock, ahead of the core", callers-n)
		}
	}
	in.mu.Unlock()
	var b burst
	if in.swap(&b); len(b.first) != callers {
		t.Errorf("the next turn has %d of %d tasks", len(b.first), callers)
	}
}

func TestEachAcceptedTaskRunsInItsCallersOrder(t *testing.T) {
	const callers, enough = 8, 20_000
	var in inbox
	in.init()
	var accepted atomic.Int64
	var ran int64
	var calling sync.WaitGroup
	for range callers {
		calling.Go(func() {
			next := 0
			for n := 0; accepted.Load() < 2*enough; n++ {
				task := Func(func() {
					if n != next {
						t.Errorf("task %d ran in place of %d", n, next)
					}
					next, ran = n+1, ran+1
				})
				if open, _ := in.put(event{task: task}, false, byOwner); !open {
					return
				}
				accepted.Add(1)
			}
		})
	}
	var b burst
	for open := true; open; in.leave(false, 0) {
		in.sleep()
		open = in.swap(&b)
		for _, e := range b.first {
			e.task.Run()
		}
		if ran >= enough {
			in.close()
		}
	}
	if calling.Wait(); ran != accepted.Load() {
		t.Errorf("%d tasks were accepted, and %d ran", accepted.Load(), ran)
	}
}
