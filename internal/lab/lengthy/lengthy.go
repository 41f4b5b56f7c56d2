// Package lengthy keeps the longest tests out of a plain `go test ./...`, which should take under five minutes on four cores.
package lengthy

import (
	"flag"
	"testing"
)

// Test skips its caller unless tests are chosen with -run. So `-run .` runs them all, as CI does, and so does naming one.
func Test(t *testing.T) {
	t.Helper()
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("lengthy; give -run . or its name")
	}
}
