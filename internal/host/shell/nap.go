package shell

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/core"
)

// This file times how long the host keeps a thread of this process waiting. A nap shows a hypervisor.
// It misses other programs on the same cores, since the kernel lets a sleeper pass them, so the kernel's counts show those.
// Each counts only as far as others have used the cores, since the process's own load would follow it to any host.
// See journal/slow-leader.md.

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
	ofRivals  float64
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
		n.byRivals, n.ofRivals = use.waitSince(n.counted), use.rivalsSince(n.counted)
		n.counted, n.countedAt = use, time.Now()
	}
	n.late.Store(max(int64(float64(nap(rand.N(core.LongestNap)))*n.ofRivals), int64(n.byRivals)))
	n.napping.Store(false)
}

// nap sleeps in the kernel, since Go's own timers are up to a millisecond late on any host. It returns how late it woke.
func nap(length time.Duration) time.Duration {
	start := time.Now()
	_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(length)))) // a signal only ends it early
	return max(time.Since(start)-length, 0)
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

// rivalsSince returns the share of the work on the process's cores that was not its own. That includes what a hypervisor took.
func (u coreUse) rivalsSince(before coreUse) float64 {
	ran, busy := u.ran-before.ran, u.busy-before.busy
	if before.all == 0 || ran <= 0 || busy <= ran {
		return 0
	}
	return float64(busy-ran) / float64(busy)
}
