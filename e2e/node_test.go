package e2e

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// wantNoGrant asks for a free record for a second.
func wantNoGrant(ctx context.Context, t *testing.T, c *lockledger.Client) {
	t.Helper()
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := c.Acquire(brief, lockledger.Shared(fresh()))
	if !errors.Is(err, context.DeadlineExceeded) {
		wantError(t, err, lockledger.ErrUnavailable)
	}
}

// Whichever coordinator leads at first, one of the two rounds strikes the leader.
func TestFailoverKeepsHoldersAndWaiters(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir())
	long := lockledger.WithLease(patience)
	c, other, name := open(ctx, t, cl.profile(), long), open(ctx, t, cl.profile(), long), fresh()
	g := acquire(ctx, t, c, lockledger.Exclusive(name))
	waiters := []*waiter{enqueue(ctx, t, other, lockledger.Exclusive(name)), enqueue(ctx, t, c, lockledger.Exclusive(name))}

	cl.kill(t, "witness-0", "witness-3")
	for _, coordinator := range []string{"coordinator-0", "coordinator-1"} {
		cl.kill(t, coordinator)
		wantWaiting(ctx, t, c, waiters...)
		cl.start(t, coordinator)
	}
	for _, coordinator := range []string{"coordinator-0", "coordinator-1"} {
		cl.signal(t, syscall.SIGSTOP, coordinator)
		wantWaiting(ctx, t, other, waiters...)
		cl.signal(t, syscall.SIGCONT, coordinator)
	}

	for _, next := range waiters {
		if isLost(g) {
			t.Fatal("the holder lost its lock")
		}
		add(g, name, 1)
		must(t, g.Commit(ctx))
		g = next.granted(t)
	}
	if got := number(g.Value(name)); got != 2 {
		t.Errorf("the last waiter read %d, want 2", got)
	}
}

func TestNothingIsGrantedWithoutAQuorum(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir())
	c, name := open(ctx, t, cl.profile()), fresh()
	cl.kill(t, "witness-0", "witness-1")
	must(t, put(ctx, c, name, "saved by three"))
	cl.kill(t, "witness-2")
	wantNoGrant(ctx, t, c)
	cl.start(t, "witness-2")
	wantValue(ctx, t, c, name, "saved by three")
}

func TestWitnessesAtDifferentPositions(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir())
	c, name := open(ctx, t, cl.profile()), fresh()
	for i, lagging := range []string{"witness-0", "witness-1"} {
		cl.signal(t, syscall.SIGSTOP, lagging)
		for k := range 20 {
			must(t, put(ctx, c, name, strconv.Itoa(20*i+k+1)))
		}
	}
	// What the coordinators had still to send dies with them.
	cl.kill(t, "coordinator-0", "coordinator-1")
	cl.start(t, "coordinator-0", "coordinator-1")
	cl.kill(t, "witness-2", "witness-3")
	cl.signal(t, syscall.SIGCONT, "witness-0", "witness-1")
	wantValue(ctx, t, c, name, "40")
	must(t, put(ctx, c, name, "41"))
}

// Witness 2 helps to save a write and then loses its disk. With the two that
// missed the write it would make a majority that knows nothing of it.
func TestABareMajorityForgets(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir())
	c, name := open(ctx, t, cl.profile()), fresh()
	cl.signal(t, syscall.SIGSTOP, "witness-3", "witness-4")
	must(t, put(ctx, c, name, "saved"))

	cl.signal(t, syscall.SIGSTOP, "witness-0", "witness-1")
	cl.kill(t, "witness-2", "coordinator-0", "coordinator-1")
	for _, node := range []string{"witness-2", "coordinator-0", "coordinator-1"} {
		must(t, os.RemoveAll(filepath.Join(cl.dir, node, "data")))
		cl.start(t, node)
	}
	cl.signal(t, syscall.SIGCONT, "witness-3", "witness-4")
	wantNoGrant(ctx, t, c)
	cl.signal(t, syscall.SIGCONT, "witness-0", "witness-1")
	wantValue(ctx, t, c, name, "saved")
}

func TestUpStopsAndReopens(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	dir, name := t.TempDir(), fresh()
	cl := ownCluster(t, dir, "--witnesses", "3", "--shards", "2")
	c := open(ctx, t, cl.profile())
	g := acquire(ctx, t, c, lockledger.Exclusive(name), lockledger.Once(name))
	token := g.Token(name)
	add(g, name, 5)
	must(t, g.Commit(ctx))
	must(t, c.Close())

	cl.stop()
	f, err := profiles.Load(filepath.Join(dir, "cluster.json"))
	must(t, err)
	for _, node := range f.Nodes() {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", node.Address); err == nil {
			t.Errorf("%s still listens after SIGTERM", node.Name)
			must(t, conn.Close())
		}
	}

	c = open(ctx, t, ownCluster(t, dir).profile())
	g = acquire(ctx, t, c, lockledger.Shared(name))
	if number(g.Value(name)) != 5 || g.Version(name) != 1 || g.Token(name) <= token {
		t.Errorf("got %q at version %d with token %d, after a write of 5 with token %d", g.Value(name), g.Version(name), g.Token(name), token)
	}
	must(t, g.Release(ctx))
	_, err = c.Acquire(ctx, lockledger.Exclusive(name), lockledger.Once(name))
	wantError(t, err, lockledger.ErrAlreadyCommitted)
}
