package hugepage

import (
	"slices"
	"sync"
	"unsafe"
)

// Spare makes a growing table's next slice on another core. Left to its first use, that takes
// tens of milliseconds, and then several more for each huge page. See journal/ordinary-programs.md.
type Spare[T any] struct {
	length int
	made   func() []T
}

// Prepare begins a slice of n, unless that is too short for huge pages, or has been begun.
func (s *Spare[T]) Prepare(n int) {
	if n == s.length || uintptr(n)*unsafe.Sizeof(*new(T)) < leastBytes {
		return
	}
	made := sync.OnceValue(func() []T { return Make[T](n) })
	s.length, s.made = n, made
	go func() {
		// One page at a time, since the process can map no memory while the kernel brings any in.
		for page := range slices.Chunk(large(made()), pageBytes) {
			populate(page)
		}
	}()
}

// Take is Make. It drops a spare of another length.
func (s *Spare[T]) Take(n int) []T {
	spare := *s
	if *s = (Spare[T]{}); spare.made == nil || spare.length != n {
		return Make[T](n)
	}
	return spare.made()
}
