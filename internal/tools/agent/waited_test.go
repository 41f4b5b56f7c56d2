package agent_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// It is not parallel, since its 20 MB of writes would starve other tests.
func TestAnAgentProvesACommitThatHasWaitedForRoom(t *testing.T) {
	lengthy.Test(t)
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Env: []string{"GOMEMLIMIT=256MiB"}}))
	t.Cleanup(c.Close)
	w := startServing(t, c, 100_000).client(lockledger.WithLease(time.Minute))
	tagOf := func(shard int) (tag string) {
		for n := 0; tag == "" || w.ShardOf(tag) != w.Shard(shard); n++ {
			tag = fmt.Sprint("{", n, "}")
		}
		return tag
	}
	for range 2 {
		var grants []*lockledger.Grant
		for job := range 12 { // whose writes are more than their home keeps at once
			locks, names := []lockledger.Lock{lockledger.Shared(tagOf(0) + "rate")}, []string{}
			for n := range 14 {
				names = append(names, fmt.Sprint(tagOf(1), job, "/", n))
				locks = append(locks, lockledger.Exclusive(names[n]))
			}
			g := must(w.Acquire(t.Context(), locks...))
			for _, name := range names {
				g.Set(name, bytes.Repeat([]byte{1}, 60_000))
			}
			grants = append(grants, g)
		}
		var commits errgroup.Group
		for _, g := range grants {
			commits.Go(func() error { return g.Commit(t.Context()) })
		}
		expectError(t, nil, commits.Wait())
	}
}
