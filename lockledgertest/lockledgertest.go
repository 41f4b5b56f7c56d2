// Package lockledgertest runs a real cluster inside a test's process, so that a
// worker is tested against the locks, limits and errors that it will meet.
package lockledgertest

import (
	"context"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// Client returns a worker's client of a new, empty cluster. Both end with the test.
func Client(t testing.TB, options ...lockledger.Option) *lockledger.Client {
	t.Helper()
	// Any gateways in the environment belong to another cluster.
	c, err := lockledger.Open(context.Background(), Profile(t), append([]lockledger.Option{lockledger.WithGateways()}, options...)...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// Profile starts a new, empty cluster, which ends with the test, and returns a
// worker's profile. It is for code that calls [lockledger.Open] itself, and for
// several clients of one cluster.
func Profile(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	if err := local.Create(dir, local.Options{Witnesses: cluster.MinWitnesses, Coordinators: 1}); err != nil {
		t.Fatal("lockledgertest:", err)
	}
	file, err := profiles.Load(filepath.Join(dir, cluster.FileName))
	if err != nil {
		t.Fatal("lockledgertest:", err)
	}
	// Not the test's context, which ends before the clean-ups that close clients.
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t.Cleanup(func() {
		stop()
		running.Wait()
		_ = store.RemoveMarkers(file.ID.String()) // one that stays does no harm
	})
	start := func(nodes []cluster.Node, run func(context.Context, string, node.Options) error) {
		for _, n := range nodes {
			running.Go(func() {
				if err := run(ctx, filepath.Join(dir, n.Name), node.Options{Guest: true}); err != nil {
					t.Errorf("lockledgertest: %s: %v", n.Name, err)
				}
			})
		}
	}
	start(file.Witnesses(), node.RunWitness)
	start(file.Coordinators, node.RunCoordinator)
	return filepath.Join(dir, cluster.Worker.String())
}
