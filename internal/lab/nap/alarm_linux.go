package nap

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm is as exact as For, but waits in the network poller, and so keeps none of a small process's threads from its work.
// One goroutine may use it at a time.
type Alarm struct {
	fd   int
	file *os.File
}

// NewAlarm returns an Alarm, which must be closed.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &Alarm{fd, os.NewFile(uintptr(fd), "alarm")}, nil
}

// Sleep sleeps for at least d, which must be more than zero.
func (a *Alarm) Sleep(d time.Duration) {
	// Both calls fail only after Close.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	var rings [8]byte
	_, _ = a.file.Read(rings[:])
}

// Close frees the alarm.
func (a *Alarm) Close() error { return a.file.Close() }
