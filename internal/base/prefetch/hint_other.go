//go:build !amd64 || purego

package prefetch

func hint(uintptr, int) {}
