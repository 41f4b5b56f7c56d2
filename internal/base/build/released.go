//go:build !next

package build

// Ahead is how many rules this build knows beyond those of its release: see next.go.
const Ahead = 0

const suffix = ""
