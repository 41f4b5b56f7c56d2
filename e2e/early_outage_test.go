package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestAnOutageJustAfterItsStartEndsNoQueuedCommand(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	c := open(ctx, t, cl.profile(), lockledger.WithLease(patience))
	g := acquire(ctx, t, c, lockledger.Exclusive("held"))
	var said strings.Builder
	add := exec.CommandContext(ctx, binary, "add", "--profile", cl.profile(), "held", "1", "flag", "1")
	add.Stderr = &said
	must(t, add.Start())
	eventually(ctx, t, "its place in the queue", func() bool { return isBusy(ctx, t, c, lockledger.Exclusive("flag")) })
	wantWaiting(ctx, t, c)
	cl.kill(t, "coordinator-0")
	time.Sleep(4 * time.Second) // a command that finds the cluster down gives up in 3 s
	cl.start(t, "coordinator-0")
	must(t, g.Release(ctx))
	if err := add.Wait(); err != nil {
		t.Errorf("%v: %s", err, &said)
	}
}

func TestAnImportWaitsForALockAsLongAsItTakes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	cl, name := common(t), fresh()
	file := filepath.Join(t.TempDir(), "one.csv")
	must(t, os.WriteFile(file, []byte("name,value\n"+name+",1\n"), 0o600))
	_, stderr, status := command(ctx, t, "run", "--profile", cl.profile(), name, "--", binary, "import", "--profile", cl.profile(), file)
	if status != 1 || !strings.Contains(stderr, "for ever") {
		t.Errorf("inside the run that holds its record, it gives status %d and %q", status, stderr)
	}
	g := acquire(ctx, t, open(ctx, t, cl.profile(), lockledger.WithLease(patience)), lockledger.Exclusive(name))
	time.AfterFunc(32*time.Second, func() { _ = g.Release(ctx) })
	succeed(ctx, t, "import", "--profile", cl.profile(), file)
}
