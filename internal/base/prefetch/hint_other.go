//go:build !amd64 || purego

package prefetch

import "unsafe"

func hint(unsafe.Pointer, int) {}
