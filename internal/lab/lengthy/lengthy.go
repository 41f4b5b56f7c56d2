// Package lengthy keeps the longest tests out of a plain `go test ./...`, which should take under five minutes on four cores.
// It also gives slow machines their time.
package lengthy

import (
	"context"
	"flag"
	"testing"
	"time"
)

// Test skips its caller unless tests are chosen with -run. So `-run .` runs them all, as CI does, and so does naming one.
func Test(t *testing.T) {
	t.Helper()
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("lengthy; give -run . or its name")
	}
}

// Context is for a test's calls that must succeed. Its deadline is there to tell a hang, and says nothing about speed:
// under the race detector on a busy host, a test of ten seconds can take over a minute.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	return ctx
}
