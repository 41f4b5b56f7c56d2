package node

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/base/trace"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A Go process wakes an idle thread for each small job, and the more threads it has, the colder
// the core that takes the job. So a node runs on no more than it needs. See journal/threads.md.
const (
	leastThreads   = 3 // for each shard
	leastOfGateway = 4
	// A node measures its use of the cores this often, which is how long a crowd waits for more.
	threadsEvery = 100 * time.Millisecond
	// A node takes more threads once two thirds of them are busy.
	threadsPerCore = 1.5
	// A leader waits until they are nearly full. Its idle threads look for work at each frame, and that counts as busy too.
	leaderThreadsPerCore = 1.15
	// What it has needed counts for this part less at each measurement, so it halves in 7 s.
	threadsDecay = 0.01
)

// threads decides how many threads run a node's goroutines.
type threads struct {
	least, most int
	perCore     float64
	needed      float64
}

func newThreads(role cluster.Role, shards, most int) *threads {
	least, perCore := leastThreads, threadsPerCore
	if role == cluster.Coordinator {
		perCore = leaderThreadsPerCore
	} else if role != cluster.Witness {
		least = leastOfGateway
	}
	return &threads{least: min(least*max(shards, 1), most), most: most, perCore: perCore}
}

// after returns the threads for a node that has just kept so many cores busy. They change
// by a third or so and take no smaller steps, since each change stops all goroutines for a moment.
func (t *threads) after(cores float64) int {
	t.needed = max(t.perCore*cores, t.needed*(1-threadsDecay))
	n := t.least
	for n < t.most && float64(n) < t.needed {
		n += n / 3
	}
	return min(n, t.most)
}

// follow keeps the process's threads in step with its load, until stop.
func (t *threads) follow() (stop func()) {
	if t.least == t.most {
		return func() {}
	}
	stopped := make(chan struct{})
	go func() {
		for trace.Drawn(4) {
			time.Sleep(time.Duration(trace.Window - time.Now().UnixNano()%trace.Window))
			n := 3
			if t.perCore == leaderThreadsPerCore {
				if trace.Lever(5) {
					n++
				}
				if trace.Lever(8) {
					n += 2
				}
				if os.Getenv("FORCEGC") != "" {
					time.AfterFunc(time.Duration(trace.Window/2), runtime.GC)
				}
			} else if trace.Lever(4) {
				n = 4
			}
			runtime.GOMAXPROCS(n)
		}
	}()
	go func() {
		for used, at := processorTime(), time.Now(); ; {
			select {
			case <-stopped:
				return
			case <-time.After(threadsEvery):
			}
			before, since := used, time.Since(at)
			used, at = processorTime(), time.Now()
			if n := t.after(float64(used-before) / float64(since)); !trace.Drawn(4) {
				runtime.GOMAXPROCS(n)
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on a bad argument
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
