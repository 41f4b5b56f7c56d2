package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestRevocationsFromAnOldClusterFileLeaveACoordinator(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "2")
	operator, owner := filepath.Join(cl.dir, "operator"), filepath.Join(cl.dir, "owner")
	stale, order := filepath.Join(t.TempDir(), "stale"), filepath.Join(t.TempDir(), "order.json")
	copyProfile(t, operator, stale)
	file, err := profiles.Load(filepath.Join(stale, "cluster.json"))
	must(t, err)
	key, err := profiles.LoadKey(owner)
	must(t, err)
	file.Coordinators = file.Coordinators[:1]
	file.Sign(key)
	must(t, profiles.Save(file, filepath.Join(stale, "cluster.json")))
	succeed(ctx, t, "revoke", "--owner", owner, "--key", "coordinator-1", "--out", order)
	// The old file is of no use unless its coordinator leads.
	cl.kill(t, "coordinator-1")
	succeed(ctx, t, "put", "--profile", cl.profile(), "--timeout", patience.String(), "a", "1")
	cl.start(t, "coordinator-1")
	eventually(ctx, t, "a standby", func() bool {
		stdout, _, _ := command(ctx, t, "status", "--json", "--profile", operator)
		return strings.Contains(stdout, `"standby"`)
	})

	first := filepath.Join(t.TempDir(), "first.json")
	succeed(ctx, t, "revoke", "--owner", owner, "--key", "coordinator-0", "--out", first)
	succeed(ctx, t, "revoke", "--profile", stale, order)
	for _, profile := range []string{stale, operator} {
		if _, stderr, status := command(ctx, t, "revoke", "--profile", profile, first); status != 1 || !strings.Contains(stderr, "no coordinator but") {
			t.Errorf("the order against the last coordinator gives status %d and %q", status, stderr)
		}
	}
	succeed(ctx, t, "put", "--profile", cl.profile(), "a", "2")
}
