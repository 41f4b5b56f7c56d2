// Package hugepage allocates large tables on huge pages. With millions of
// records on small ones, nearly every look-up also misses the TLB.
package hugepage

import (
	"slices"
	"unsafe"
)

const (
	pageBytes  = 2 << 20
	leastBytes = 2 * pageBytes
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
	if size < leastBytes {
		return nil
	}
	return unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), size) //nolint:gosec // only the kernel sees this view
}
