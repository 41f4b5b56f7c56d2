package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// fillDisks makes every later write to a file fail in those nodes, as a full
// disk would, without needing the right to mount one. It returns the way to
// free the space, which leaves the nodes stopped.
func fillDisks(t *testing.T, cl *cluster, nodes ...string) (free func()) {
	t.Helper()
	var processes []*os.Process
	for _, node := range nodes {
		// A node may stop when its disk fails. This handle cannot then reach another process.
		p, err := os.FindProcess(cl.pid(t, node))
		must(t, err)
		must(t, unix.Prlimit(p.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		processes = append(processes, p)
	}
	return func() {
		for i, p := range processes {
			_ = p.Kill()
			must(t, os.RemoveAll(filepath.Join(cl.dir, nodes[i], "pid")))
		}
	}
}

func TestDisksFill(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3")
	c, name := open(ctx, t, cl.profile(), lockledger.WithLease(patience)), fresh()

	free := fillDisks(t, cl, "coordinator-0", "witness-0")
	must(t, put(ctx, c, name, "1"))
	g := acquire(ctx, t, c, lockledger.Exclusive(name))
	next := enqueue(ctx, t, c, lockledger.Shared(name))

	freeMore := fillDisks(t, cl, "witness-1")
	g.Set(name, []byte("2"))
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	wantError(t, g.Commit(brief), lockledger.ErrUnknownOutcome)

	free()
	freeMore()
	cl.start(t, "coordinator-0", "witness-0", "witness-1")
	g = next.granted(t)
	if got := number(g.Value(name)); got != 1 && got != 2 || uint64(got) != g.Version(name) {
		t.Errorf("the waiter read %d at version %d", got, g.Version(name))
	}
}
