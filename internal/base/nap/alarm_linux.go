package nap

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is as exact as For, but waits in the network poller, and so keeps none of a small process's threads from its work.
// One goroutine may use it at a time.
type Alarm struct {
	fd   int
	file *os.File
	conn syscall.RawConn
}

// NewAlarm returns an Alarm, which must be closed.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "alarm")
	conn, err := file.SyscallConn()
	return &Alarm{fd, file, conn}, err
}

// Sleep sleeps for at least d, which must be more than zero.
func (a *Alarm) Sleep(d time.Duration) {
	// Both calls fail only after Close.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	_ = a.conn.Read(hasRung)
}

// hasRung asks without telling Go's scheduler, whose monitor would then wake every 20 µs for a while.
func hasRung(fd uintptr) bool {
	var rings uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings)) //nolint:gosec // the pointer is converted within the call, as package unsafe demands
	return errno != unix.EAGAIN
}

// Close frees the alarm.
func (a *Alarm) Close() error { return a.file.Close() }
