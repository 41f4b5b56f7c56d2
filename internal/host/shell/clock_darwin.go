package shell

import (
	"time"

	"golang.org/x/sys/unix"
)

// On macOS the raw clock goes on while the machine sleeps.
func leaseTime() time.Duration { return read(unix.CLOCK_MONOTONIC_RAW) }

func read(clock int32) time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(clock, &t); err != nil {
		panic(err) // no lease is safe without a clock
	}
	return time.Duration(t.Nano())
}
