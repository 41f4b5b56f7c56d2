package shell

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Accepted sockets inherit the option from their listener.
func dropWhenSilent(fd int, after time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(after.Milliseconds()))
}

func hasUnsent(fd int) bool {
	n, err := unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)
	return err == nil && n > 0
}

func readNow(fd uintptr, b []byte) (int, error)  { return transfer(unix.SYS_READ, fd, b) }
func writeNow(fd uintptr, b []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, b) }

// transfer reads or writes a socket that never blocks. Go's scheduler is not told, or it
// would take a write of over 20 µs for a blocked one, and wake another thread in its place.
func transfer(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) //nolint:gosec // the pointer is converted within the call, as package unsafe demands
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
