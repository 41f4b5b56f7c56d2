package eager

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadNow reads a socket that never blocks.
func ReadNow(fd uintptr, b []byte) (int, error) { return transfer(unix.SYS_READ, fd, b) }

// WriteNow writes one.
func WriteNow(fd uintptr, b []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, b) }

// transfer reads or writes a socket that never blocks. Go's scheduler is not told, or it
// would take a write of over 20 µs for a blocked one, and wake another thread in its place.
// And in a process that has been idle, any call that it is told of sets its monitor waking every 20 µs.
func transfer(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) //nolint:gosec // the pointer is converted within the call, as package unsafe demands
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// With 0, TCP_QUICKACK has the kernel hold acknowledgements back for a reply to carry. With 2 it first sends any that is due.
func holdAcks(fd uintptr, sendDue bool) {
	mode := int32(0)
	if sendDue {
		mode = 2
	}
	// Only speed depends on it.
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&mode)), unsafe.Sizeof(mode), 0) //nolint:gosec // as in transfer
}

// ready returns how many events an epoll set has just now. With no time-out, the call cannot be interrupted.
func ready(set int, events []unix.EpollEvent) int {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0) //nolint:gosec // as in transfer
	return int(n)
}
