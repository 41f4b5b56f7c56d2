package shell

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/core"
)

// naps times how late the host wakes a thread of this process.
type naps struct {
	napping atomic.Bool
	late    atomic.Int64
}

func (e *env) Overslept() time.Duration {
	n := &e.shell.naps
	if n.napping.CompareAndSwap(false, true) {
		e.shell.goroutines.Go(func() {
			n.late.Store(int64(nap(rand.N(core.LongestNap)))) //nolint:gosec // it guards nothing
			n.napping.Store(false)
		})
	}
	return time.Duration(n.late.Load())
}

// nap sleeps in the kernel, since Go's own timers are up to a millisecond late on any host. It returns how late it woke,
// which on Linux includes any time for which the process was stopped.
// That counts only for the share of its cores that the process left unused, since its own load would follow it to any host.
func nap(length time.Duration) time.Duration {
	used, start := read(unix.CLOCK_PROCESS_CPUTIME_ID), time.Now()
	_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(length)))) // a signal only ends it early
	slept := time.Since(start)
	busy := float64(read(unix.CLOCK_PROCESS_CPUTIME_ID)-used) / float64(max(slept, 1)) / float64(runtime.GOMAXPROCS(0))
	return time.Duration(float64(max(slept-length, 0)) * max(1-busy, 0))
}
