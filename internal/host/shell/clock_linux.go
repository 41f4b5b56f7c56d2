package shell

import (
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A time namespace can put the boot clock near zero, and cores take a time of zero for none.
const headStart = 365 * 24 * time.Hour

var leaseTime = newLeaseClock(read, sinceStart).now

// read does not tell Go's scheduler of its system call, for the reason that eager.transfer gives.
func read(clock int32) time.Duration {
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0); errno != 0 { //nolint:gosec // the pointer is converted within the call, as package unsafe demands
		panic(errno) // no lease is safe without a clock
	}
	return time.Duration(t.Nano())
}

// leaseClock is the raw clock plus the time spent suspended. That is the boot clock's lead
// over the monotonic one, since a time daemon steers both alike. All processes of a machine agree on it.
type leaseClock struct {
	read       func(clock int32) time.Duration
	sinceStart func() time.Duration
	start      time.Duration // on the monotonic clock
	lead       atomic.Int64  // in a time namespace it can be below zero
}

func newLeaseClock(read func(int32) time.Duration, sinceStart func() time.Duration) *leaseClock {
	c := &leaseClock{read: read, sinceStart: sinceStart, start: math.MaxInt64}
	for range 8 { // a delay between the two readings errs high
		c.start = min(c.start, -sinceStart()+read(unix.CLOCK_MONOTONIC))
	}
	c.lead.Store(math.MinInt64)
	return c
}

// now keeps the highest lead, since a delay between its two readings errs low. It reads the raw clock last,
// which makes up for such a delay just after a suspend.
func (c *leaseClock) now() time.Duration {
	for lead := int64(c.read(unix.CLOCK_BOOTTIME) - c.start - c.sinceStart()); ; {
		if known := c.lead.Load(); lead <= known || c.lead.CompareAndSwap(known, lead) {
			return headStart + time.Duration(max(known, lead)) + c.read(unix.CLOCK_MONOTONIC_RAW)
		}
	}
}
