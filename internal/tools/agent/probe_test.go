package agent_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// The tag leaves the worker no name in one of the shards. A listing needs a new batch of that shard too.
func TestAConfinedWorkersProbeReachesEveryShard(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	defer c.Close()
	dir, key, rights := filepath.Join(t.TempDir(), "profile"), sig.GenerateKey(), must(cluster.NewRights(nil, []string{"{bank}/"}, 0))
	if err := errors.Join(profiles.SaveKey(dir, key), profiles.IssueNamed(c.File, dir, must(c.Owner()), key.Public(), cluster.Worker, "", rights)); err != nil {
		t.Fatal(err)
	}
	w := must(lockledger.Open(t.Context(), dir, lockledger.WithAgents(startServing(t, c, 100).address)))
	defer w.Close()
	for n := range 2 {
		if err := w.Shard(n).Ping(t.Context()); err != nil || !w.Shard(n).Answered() {
			t.Errorf("shard %d has not answered: %v", n, err)
		}
	}
	if _, err := w.Get(t.Context(), cluster.ProbePrefix+"secret"); !errors.Is(err, lockledger.ErrDenied) {
		t.Errorf("a record beside the probes: %v", err)
	}
	c.Coordinators[0].Kill()
	for n := range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		if err := w.Shard(n).Ping(ctx); err == nil {
			t.Errorf("shard %d answers with no coordinator", n)
		}
		cancel()
	}
}
