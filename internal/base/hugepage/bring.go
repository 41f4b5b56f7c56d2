package hugepage

import (
	"os"
	"slices"
	"unsafe"
)

// Bring is Populate for a shorter slice from anywhere, which is about to be written from its start.
// In a virtual machine, new memory takes up to 3 ms for each MiB. See journal/netting.md.
func Bring[T any](s []T) {
	const least, piece = 256 << 10, 1 << 20
	size := uintptr(len(s)) * unsafe.Sizeof(s[0])
	if size < least {
		return
	}
	start := unsafe.Pointer(&s[0])          //nolint:gosec // only the kernel sees this view
	b := unsafe.Slice((*byte)(start), size) //nolint:gosec // likewise
	for part := range slices.Chunk(b[-uintptr(start)%uintptr(os.Getpagesize()):], piece) {
		go populate(part)
	}
}

// Grow gives a list room for n more, which are about to be written. It at least doubles one that lacks that.
func Grow[S ~[]T, T any](s S, n int) S {
	if cap(s)-len(s) >= n {
		return s
	}
	grown := append(make(S, 0, len(s)+max(n, len(s))), s...) // unlike slices.Grow, make does not touch new memory
	Bring(grown[len(s):][:n])
	return grown
}
