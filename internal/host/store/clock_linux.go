package store

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// clockSetting returns nil if the machine does not say which boot this is.
func clockSetting() func() setting {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil
	}
	const jitter = int64(time.Millisecond) // of a kernel that is emulated
	return func() setting {
		var up unix.Timespec
		before := time.Now().UnixNano()
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // which is slewed just as the time of day is
		return setting{string(boot), before - up.Nano() - jitter, time.Now().UnixNano() - up.Nano() + jitter}
	}
}
