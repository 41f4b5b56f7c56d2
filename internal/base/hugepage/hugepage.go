// Package hugepage allocates large tables on huge pages. With millions of
// records on small ones, nearly every look-up also misses the TLB.
package hugepage

import (
	"os"
	"slices"
	"unsafe"
)

// Make is make([]T, n).
func Make[T any](n int) []T {
	s := make([]T, n)
	if b := large(s); b != nil {
		advise(b)
	}
	return s
}

// Populate has other cores bring in the memory of a slice from Make, which may be used meanwhile.
// A first write to a page costs about as much as filling it.
func Populate[T any](s []T) {
	for part := range slices.Chunk(large(s), 8<<20) {
		go populate(part)
	}
}

// large returns the memory of a slice that is worth huge pages. Go starts one of this size on a page boundary.
func large[T any](s []T) []byte {
	size := uintptr(len(s)) * unsafe.Sizeof(s[0])
	if size < 4<<20 {
		return nil
	}
	return unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), size) //nolint:gosec // only the kernel sees this view
}

var beside = os.Getenv("LL_POP") != ""

// Grow is slices.Grow for a list that will be filled at once. Other cores bring in its new memory meanwhile.
func Grow[S ~[]T, T any](s S, n int) S {
	if cap(s)-len(s) >= n || !beside {
		return slices.Grow(s, n)
	}
	grown := append(make(S, 0, len(s)+n), s...)
	Bring(grown[len(s):cap(grown)])
	return grown
}

// Bring has other cores bring in memory.
func Bring[T any](s []T) {
	if size := uintptr(len(s)) * unsafe.Sizeof(s[0]); beside && size >= 256<<10 {
		b := unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), size)
		for part := range slices.Chunk(b[-uintptr(unsafe.Pointer(&b[0]))%4096:], 1<<20) {
			go populate(part)
		}
	}
}
