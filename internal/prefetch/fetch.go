//go:build amd64 || arm64

package prefetch

// fetch needs at least one span.
//
//go:noescape
func fetch(spans []span)
