package shell

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/core"
)

// This file times how long the host keeps a thread of this process waiting. A nap shows a hypervisor or a stop.
// It misses other programs on the same cores, since the kernel lets a sleeper pass them, so the kernel's counts show those.
// Neither counts the process's own load, which would follow it to any host. See journal/slow-leader.md.

const (
	// The kernel's counts are read this often. They go in ticks of 10 ms.
	countEvery = 250 * time.Millisecond
	// A thread works about this long on one step of a round.
	stepLasts = time.Millisecond
)

type naps struct {
	napping atomic.Bool
	late    atomic.Int64

	// Only the goroutine that naps touches these.
	counted   coreUse
	countedAt time.Time
	byRivals  time.Duration
}

func (e *env) Overslept() time.Duration {
	n := &e.shell.naps
	if n.napping.CompareAndSwap(false, true) {
		e.shell.goroutines.Go(n.take)
	}
	return time.Duration(n.late.Load())
}

func (n *naps) take() {
	if time.Since(n.countedAt) > countEvery {
		use := readCoreUse()
		n.counted, n.countedAt, n.byRivals = use, time.Now(), use.waitSince(n.counted)
	}
	n.late.Store(int64(max(nap(rand.N(core.LongestNap)), n.byRivals)))
	n.napping.Store(false)
}

// nap sleeps in the kernel, since Go's own timers are up to a millisecond late on any host. It returns how late it woke,
// which on Linux includes any time for which the process was stopped, times the share of its cores that the process left unused.
func nap(length time.Duration) time.Duration {
	used, start := read(unix.CLOCK_PROCESS_CPUTIME_ID), time.Now()
	_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(length)))) // a signal only ends it early
	slept := time.Since(start)
	busy := float64(read(unix.CLOCK_PROCESS_CPUTIME_ID)-used) / float64(max(slept, 1)) / float64(runtime.GOMAXPROCS(0))
	return time.Duration(float64(max(slept-length, 0)) * max(1-busy, 0))
}

// coreUse has the kernel's running totals.
type coreUse struct {
	ran, waited time.Duration // this process's threads, on a core and for one
	busy, all   time.Duration // the cores that it may use
}

// waitSince returns how long a step has waited for a core, times the share of the cores that others took.
func (u coreUse) waitSince(before coreUse) time.Duration {
	ran, waited, all := u.ran-before.ran, u.waited-before.waited, u.all-before.all
	if before.all == 0 || ran <= 0 || waited <= 0 || all <= 0 { // a thread that has ended takes its counts with it
		return 0
	}
	taken := float64(max(u.busy-before.busy-ran, 0)) / float64(all)
	return time.Duration(float64(stepLasts) * float64(waited) / float64(ran) * taken)
}
