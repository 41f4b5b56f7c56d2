package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	membership "github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestARevocationFromAnOldClusterFileTakesItsTurn(t *testing.T) {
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

	turn := acquire(ctx, t, open(ctx, t, operator, lockledger.WithLease(patience)), lockledger.Exclusive(membership.RevocationLock))
	revoke, ended := exec.CommandContext(ctx, binary, "revoke", "--profile", stale, order), make(chan error, 1)
	go func() { ended <- revoke.Run() }()
	eventually(ctx, t, "its place in the queue", func() bool {
		if len(ended) > 0 {
			t.Fatalf("it has ended out of turn, with the error %v", <-ended)
		}
		stdout, _, _ := command(ctx, t, "locks", "--json", "--profile", operator, membership.RevocationLock)
		return strings.Count(stdout, `"ticket"`) == 2
	})
	must(t, turn.Release(ctx))
	must(t, <-ended)
}
