package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestARestoreToACutRepeatsNoJobThatActedElsewhere(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	cl, saved := ownCluster(t, filepath.Join(dir, "old"), "--witnesses", "3", "--coordinators", "1", "--shards", "2"), filepath.Join(dir, "backup")
	c := open(ctx, t, cl.profile(), lockledger.WithLease(patience))
	succeed(ctx, t, "backup", saved, "--profile", cl.profile())
	cut := strings.TrimSpace(succeed(ctx, t, "changes", "--cursor", "--profile", cl.profile()))

	held := map[string]struct {
		end    func(g *lockledger.Grant, name string) error
		repeat error
	}{
		"marked":    {func(g *lockledger.Grant, _ string) error { return g.MarkDone(ctx) }, lockledger.ErrAlreadyCommitted},
		"committed": {func(g *lockledger.Grant, _ string) error { return g.Commit(ctx) }, lockledger.ErrAlreadyCommitted},
		"written":   {func(g *lockledger.Grant, name string) error { g.Set(name, nil); return g.Commit(ctx) }, nil},
		// The record had no value, but at the cut it might have.
		"deleted": {func(g *lockledger.Grant, name string) error { g.Delete(name); return g.Commit(ctx) }, nil},
	}
	for id, job := range held {
		must(t, job.end(acquire(ctx, t, c, lockledger.Once(id), lockledger.Exclusive(id)), id))
	}
	run := func(cl *cluster, id, script string) string {
		stdout, _, status := command(ctx, t, "run", "--profile", cl.profile(), "--once", id, id, "--", "sh", "-c", script)
		return fmt.Sprint(stdout, status)
	}
	runs := []struct{ id, script, first, repeat string }{
		{"done", "true", "0", "66"},
		{"failed", "exit 3", "3", "ran\n0"},
		{"cut off", "kill -KILL $PPID; exec sleep 100", "76", "71"},
	}
	for _, job := range runs {
		if got := run(cl, job.id, job.script); got != job.first {
			t.Fatalf("the first run of %q gave %q", job.id, got)
		}
	}
	c.Close()
	cl.stop()

	succeed(ctx, t, "restore", saved, "--archive", filepath.Join(cl.dir, "archive"), "--cut", cut, "--owner", filepath.Join(cl.dir, "owner"), "--local", filepath.Join(dir, "new"))
	restored := ownCluster(t, filepath.Join(dir, "new"))
	c = open(ctx, t, restored.profile(), lockledger.WithLease(patience))
	for id, job := range held {
		if _, err := c.Acquire(ctx, lockledger.Once(id), lockledger.Exclusive(id)); !errors.Is(err, job.repeat) {
			t.Errorf("the repeat of %q gave %v, want %v", id, err, job.repeat)
		}
	}
	for _, job := range runs {
		if got := run(restored, job.id, "echo ran"); got != job.repeat {
			t.Errorf("the repeat of %q gave %q, want %q", job.id, got, job.repeat)
		}
	}
}
