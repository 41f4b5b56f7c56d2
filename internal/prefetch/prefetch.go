// Package prefetch starts to load memory into the cache, without waiting for it.
package prefetch

import "unsafe"

// List collects places to fetch. Even a prefetch holds the processor up while it
// misses the TLB, for some 200 ns in a virtual machine. Back to back, those waits overlap.
type List struct{ spans []span }

// A span is only a hint, so it need not keep its memory alive or follow it.
type span struct{ start, end uintptr }

// Value adds *p to a list.
func Value[T any](l *List, p *T) { l.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) } //nolint:gosec // never dereferenced

// Slice adds the elements of s to a list.
func Slice[T any](l *List, s []T) {
	l.add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0])) //nolint:gosec // never dereferenced
}

func (l *List) add(p unsafe.Pointer, size uintptr) {
	l.spans = append(l.spans, span{uintptr(p), uintptr(p) + size})
}

// Fetch empties the list.
func (l *List) Fetch() {
	if len(l.spans) > 0 {
		fetch(l.spans)
		l.spans = l.spans[:0]
	}
}

// Beyond fetches what later appends to s will overwrite: n elements, a kilobyte past its end.
func Beyond[T any](s []T, n int) {
	size := unsafe.Sizeof(s[0])
	start := uintptr(unsafe.Pointer(unsafe.SliceData(s))) + uintptr(len(s))*size + 1024 //nolint:gosec // never dereferenced
	fetch([]span{{start, start + uintptr(n)*size}})
}
