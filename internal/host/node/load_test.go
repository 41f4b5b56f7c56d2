package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestTheWordCoversTheShardsThatAreWhole(t *testing.T) {
	lengthy.Test(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := startWithAdmin(ctx, t, 1)
	defer c.Close()
	w := c.Witnesses[0]
	damage := func(shard uint16) {
		segments, err := filepath.Glob(filepath.Join(node.ShardDir(w.Dir(), shard), "log-*"))
		must(t, err)
		must(t, os.WriteFile(segments[len(segments)-1], []byte("garbage"), 0o600)) // which it cannot do without
	}
	w.Kill()
	c.Witnesses[1].Kill()
	damage(1)
	for range 2 { // damaged, and then emptied
		before := len(logOf(t, w))
		must(t, w.Restart("--vouch"))
		log := func() string { return logOf(t, w)[before:] }
		await(ctx, t, `--vouch does not cover this shard.* shard=1`, log)
		await(ctx, t, `shard=1 is=recovering`, log)
		await(ctx, t, `shard=0 is=good`, log)
		w.Kill()
	}
	damage(0)
	if err := node.RunWitness(ctx, w.Dir(), node.Options{Vouch: true, Guest: true}); err == nil {
		t.Error("the word was taken for a disk with no whole shard")
	}
}
