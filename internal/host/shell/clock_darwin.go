package shell

import (
	"time"

	"golang.org/x/sys/unix"
)

// On macOS the raw clock goes on while the machine sleeps.
func leaseTime() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t); err != nil {
		panic(err) // no lease is safe without a clock
	}
	return time.Duration(t.Nano())
}
