package prefetch

import "unsafe"

// Start has the processor bring *p into the cache while the caller goes on with other work.
func Start[T any](p *T) { start(unsafe.Pointer(p), unsafe.Sizeof(*p)) } //nolint:gosec // a hint, which reads nothing

// StartFirst is Start for the first n bytes of *p.
func StartFirst[T any](p *T, n uintptr) { start(unsafe.Pointer(p), n) } //nolint:gosec // likewise

// StartBytes is Start for b, which must not be empty.
func StartBytes(b []byte) { StartFirst(&b[0], uintptr(len(b))) }

// start gives the processor's prefetch instruction for each line of n bytes. Go has no other way to say that.
//
//go:noescape
func start(p unsafe.Pointer, n uintptr)
