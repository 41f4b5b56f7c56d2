package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAFullShardServesOnAndEmpties(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl, err := upWith([]string{"GOMEMLIMIT=80MiB"}, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2")
	must(t, err)
	defer cl.stop()
	file, err := profiles.Load(filepath.Join(cl.dir, "cluster.json"))
	must(t, err)
	pair := make([]string, 2) // a record in each shard
	for pair[0] == "" || pair[1] == "" {
		name := fresh()
		pair[file.ShardOf([]byte(name))] = name
	}
	c := open(ctx, t, cl.profile(), lockledger.WithLease(patience))
	transfer := func(home, pin string) error {
		g := acquire(ctx, t, c, lockledger.Exclusive(pair[0]), lockledger.Exclusive(pair[1]))
		g.Set(pair[0], []byte(home))
		g.Set(pair[1], []byte(pin))
		return g.Commit(ctx)
	}
	status := func() string { return succeed(ctx, t, "status", "--profile", cl.profile()) }
	must(t, transfer("10", "10"))

	early := map[[2]uint16]*job{} // by the shards of their names and ids
	for n := 0; len(early) < 4; n++ {
		id := fmt.Sprint("early/", n)
		if in := [2]uint16{file.ShardOf([]byte(id)), file.ShardOf([]byte(wire.OncePrefix + id))}; early[in] == nil {
			early[in] = startJob(ctx, t, cl, id)
		}
	}

	// The limit is 10 MiB, or 160 of these.
	large, written := strings.Repeat("x", lockledger.MaxValue), 0
	for ; written < 140; written++ {
		must(t, put(ctx, c, fmt.Sprint("doc/", written), large))
	}
	eventually(ctx, t, "a warning", func() bool { return strings.Contains(status(), "almost full") })
	for ; err == nil && written < 400; written++ {
		err = put(ctx, c, fmt.Sprint("doc/", written), large)
	}
	wantError(t, err, lockledger.ErrFull)
	eventually(ctx, t, "both shards to be full", func() bool { return strings.Count(status(), "FULL") == 2 })

	wantError(t, transfer("100", "11"), lockledger.ErrFull)
	wantError(t, transfer("11", "100"), lockledger.ErrFull)
	_, err = c.Apply(ctx, lockledger.Add(pair[0], 90))
	wantError(t, err, lockledger.ErrFull)
	_, err = c.Apply(ctx, lockledger.Add(pair[0], 1), lockledger.Add(pair[1], 90))
	wantError(t, err, lockledger.ErrFull)
	wantValue(ctx, t, c, pair[0], "10")
	wantValue(ctx, t, c, pair[1], "10")
	must(t, transfer("9", "11"))
	wantValue(ctx, t, c, pair[1], "11")
	if _, stderr, code := command(ctx, t, "put", "--profile", cl.profile(), "new", "1"); code != 1 || !strings.Contains(stderr, "the shard is full") {
		t.Errorf("put exited with %d: %s", code, stderr)
	}
	if isBusy(ctx, t, c, lockledger.Exclusive("new")) {
		t.Error("the refused put has kept its lock")
	}
	if stdout, stderr, code := command(ctx, t, "run", "--profile", cl.profile(), "--once", "late", "late", "--", "echo", "ran"); code != 125 || stdout != "" {
		t.Errorf("a job that cannot be recorded printed %q, and run exited with %d: %s", stdout, code, stderr)
	}
	for _, j := range early {
		must(t, j.input.Close())
		j.wantRecorded(ctx, t)
	}
	succeed(ctx, t, "backup", "--profile", filepath.Join(cl.dir, "operator"), filepath.Join(t.TempDir(), "backup"))

	for i := range written - 100 {
		_, err := c.Apply(ctx, lockledger.Delete(fmt.Sprint("doc/", i)))
		must(t, err)
	}
	eventually(ctx, t, "room", func() bool { return !errors.Is(transfer("100", "100"), lockledger.ErrFull) })
	wantValue(ctx, t, c, pair[1], "100")
	must(t, transfer("100", large)) // for which the pin must reserve
	wantValue(ctx, t, c, pair[1], large)
}
