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
func transfer(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) //nolint:gosec // the pointer is converted within the call, as package unsafe demands
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// With 0, TCP_QUICKACK has the kernel hold acknowledgements back for a reply to carry. With 2 it first sends any that is due.
func holdAcks(fd uintptr, sendDue bool) {
	mode := 0
	if sendDue {
		mode = 2
	}
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, mode) // only speed depends on it
}
