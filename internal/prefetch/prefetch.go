// Package prefetch starts to load memory into the cache, without waiting for it.
// An ordinary load would soon stop the processor for as long as the miss takes.
package prefetch

import "unsafe"

// Value fetches *p.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) } //nolint:gosec // never dereferenced

// Bytes fetches b.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) } //nolint:gosec // never dereferenced
