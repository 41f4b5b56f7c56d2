package e2e

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
)

func TestAnOutageJustAfterItsStartEndsNoQueuedCommand(t *testing.T) {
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
