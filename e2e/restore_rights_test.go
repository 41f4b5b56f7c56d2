package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

// A local restore has an owner's directory of its own, which must not take a confined key for a new one.
func TestAKeyStaysConfinedAfterALocalRestore(t *testing.T) {
	ctx, dir := begin(t), t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name) }
	ownCluster(t, path("old"), "--witnesses", "3", "--coordinators", "1")
	key := strings.TrimSpace(succeed(ctx, t, "keygen", "--dir", path("bank")))
	succeed(ctx, t, "enrol", "--owner", path("old/owner"), "--role", "worker", "--key", key, "--out", path("first"), "--write", "bank-7/")
	succeed(ctx, t, "backup", path("backup"), "--profile", path("old/operator"))
	succeed(ctx, t, "restore", path("backup"), "--owner", path("old/owner"), "--local", path("new"))
	if said := succeed(ctx, t, "enrol", "--owner", path("new/owner"), "--role", "worker", "--key", key, "--out", path("again")); !strings.Contains(said, "bank-7/") {
		t.Errorf("the key has lost its prefix: %s", said)
	}
}
