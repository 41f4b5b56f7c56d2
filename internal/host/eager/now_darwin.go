package eager

import "syscall"

// ReadNow reads a socket that never blocks.
func ReadNow(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

// WriteNow writes one.
func WriteNow(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

func holdAcks(uintptr, bool) {}
