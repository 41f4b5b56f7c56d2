package crew

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

type task func()

func (t task) Run() { t() }

func TestEachTaskRunsOnceOnAFewGoroutines(t *testing.T) {
	var (
		done    sync.WaitGroup
		runs    [64][500]int
		running atomic.Int32
	)
	for caller := range runs {
		done.Go(func() {
			for n := range runs[caller] {
				done.Add(1)
				Do(task(func() {
					defer done.Done()
					defer running.Add(-1)
					if now := int(running.Add(1)); now > runtime.GOMAXPROCS(0) {
						t.Errorf("%d run at once", now)
					}
					runs[caller][n]++
					runtime.Gosched()
				}))
				if n%(1+caller) == 0 { // so that the crew often runs out of work
					runtime.Gosched()
				}
			}
		})
	}
	done.Wait()
	for caller := range runs {
		for n, times := range runs[caller] {
			if times != 1 {
				t.Fatalf("task %d of caller %d has run %d times", n, caller, times)
			}
		}
	}
}
