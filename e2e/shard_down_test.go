package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	clusters "github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// onShard returns a name with the prefix that is in one shard.
func onShard(t *testing.T, cl *cluster, prefix string, shard uint16) string {
	member, err := profiles.LoadMember(cl.profile())
	must(t, err)
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); member.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

// apart has two shards, and returns the witnesses of the second. The first can spare them.
func apart(t *testing.T) (_ *cluster, second []string) {
	dir := filepath.Join(t.TempDir(), "c")
	must(t, local.CreateAs(dir, local.Options{Witnesses: 5, Coordinators: 1, Shards: 2}, sig.GenerateKey(), func(f *clusters.File) error {
		w := f.Shards[0].Witnesses
		f.Shards[0].Witnesses, f.Shards[1].Witnesses = w[:3], []clusters.Node{w[0], w[3], w[4]}
		return nil
	}))
	return ownCluster(t, dir), []string{"witness-0", "witness-3", "witness-4"}
}

func TestAClientOpensWhileAShardIsDown(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl, second := apart(t)
	cl.kill(t, second...)
	for range 10 {
		must(t, put(ctx, open(ctx, t, cl.profile()), onShard(t, cl, "a", 0), "1"))
	}
}

func TestAWaiterForADeadShardLeavesItsOtherRecordsFree(t *testing.T) {
	lengthy.Test(t)
	begin(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cl, second := apart(t)
	c, healthy, dead := open(ctx, t, cl.profile(), lockledger.WithLease(time.Minute)), onShard(t, cl, "fees", 0), onShard(t, cl, "account", 1)
	cl.kill(t, second...)
	if _, stderr, status := command(ctx, t, "add", "--profile", cl.profile(), healthy, "1", dead, "1"); status != 1 {
		t.Fatalf("add gave exit status %d: %s", status, stderr)
	}
	again, done := make(chan bool, 100), make(chan error, 1)
	go func() {
		done <- patient.Insist(ctx, func(ctx context.Context) error {
			again <- true
			_, err := c.Apply(ctx, lockledger.Add(healthy, 1), lockledger.Add(dead, 1))
			return err
		})
	}()
	for range 2 {
		select {
		case <-again:
		case err := <-done:
			t.Fatalf("the call has ended with %v", err)
		}
	}
	time.Sleep(time.Second)
	if must(t, put(ctx, c, healthy, "5")); len(again) > 0 {
		t.Error("the healthy record was free only once the call had given up again")
	}
	cl.start(t, second...)
	must(t, <-done)
	wantValue(ctx, t, c, healthy, "6")
}

func TestListHasATransferWhoseOtherShardWasDown(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl, second := apart(t)
	c := open(ctx, t, cl.profile(), lockledger.WithLease(10*time.Second))
	home, made, deleted, undecided := onShard(t, cl, "home", 0), onShard(t, cl, "acct/made", 1), onShard(t, cl, "acct/deleted", 1), onShard(t, cl, "acct/undecided", 1)
	must(t, put(ctx, c, deleted, "1"))
	acquire(ctx, t, open(ctx, t, cl.profile(), lockledger.WithLease(time.Minute)), lockledger.Exclusive(onShard(t, cl, "other", 0)), lockledger.Exclusive(undecided))
	g := acquire(ctx, t, c, lockledger.Exclusive(home), lockledger.Exclusive(made), lockledger.Exclusive(deleted))
	g.Set(made, []byte("1"))
	g.Delete(deleted)
	cl.kill(t, second...)
	soon, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	must(t, errors.Join(g.Commit(soon), c.Close()))
	cl.start(t, second...)
	wantListed(ctx, t, open(ctx, t, cl.profile()), "acct/", []string{made})
}

func TestOpenNeedsALeaderThatLives(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, filepath.Join(t.TempDir(), "c"), "--witnesses", "3", "--coordinators", "1")
	cl.kill(t, "coordinator-0")
	soon, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	c, err := lockledger.Open(soon, cl.profile())
	if err == nil {
		c.Close()
	}
	wantError(t, err, lockledger.ErrUnavailable)
}

func TestCloseEndsCallsAcrossShardsWithErrClosed(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		member, err := profiles.LoadMember(cl.profile())
		must(t, err)
		first, last := onShard(t, cl, fresh()+"/first", 0), onShard(t, cl, fresh()+"/last", uint16(len(member.File.Shards)-1))
		acquire(ctx, t, open(ctx, t, cl.profile()), lockledger.Exclusive(last))
		for range 20 {
			c := open(ctx, t, cl.profile())
			var calls sync.WaitGroup
			for range 10 {
				calls.Go(func() {
					if _, err := c.Acquire(ctx, lockledger.Shared(first), lockledger.Shared(last)); !errors.Is(err, lockledger.ErrClosed) {
						t.Errorf("Acquire gave %v", err)
					}
				})
				calls.Go(func() {
					if _, err := c.Get(ctx, first, last); !errors.Is(err, lockledger.ErrClosed) {
						t.Errorf("Get gave %v", err)
					}
				})
			}
			_, err := c.Get(ctx, first)
			must(t, errors.Join(err, c.Close()))
			calls.Wait()
		}
	})
}

func TestCommandsGiveUpSoonOnSilentWitnesses(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, filepath.Join(t.TempDir(), "c"), "--witnesses", "3", "--coordinators", "1")
	cl.signal(t, syscall.SIGSTOP, "witness-0", "witness-1")
	defer cl.signal(t, syscall.SIGCONT, "witness-0", "witness-1")
	file := filepath.Join(t.TempDir(), "one.csv")
	must(t, os.WriteFile(file, []byte("name,value\na,1\n"), 0o600))
	var commands sync.WaitGroup
	for _, args := range [][]string{{"get", "a"}, {"add", "a", "1"}, {"import", file}} {
		commands.Go(func() {
			began := time.Now()
			_, errOut, status := command(ctx, t, append(args, "--profile", cl.profile())...)
			// Two whole checks, one after the other, would take 7 s.
			if took := time.Since(began); status == 0 || took < 3*time.Second || took >= 7*time.Second {
				t.Errorf("%s ended with %d after %v: %s", args[0], status, took, errOut)
			}
		})
	}
	commands.Wait()
}

// One call has its ticket in the shard when that dies, and the others queue behind it for the healthy record.
func TestWaitersForADeadShardAllLetGoAtOnce(t *testing.T) {
	lengthy.Test(t)
	begin(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cl, second := apart(t)
	c, healthy, dead := open(ctx, t, cl.profile(), lockledger.WithLease(5*time.Minute)), onShard(t, cl, "fees", 0), onShard(t, cl, "account", 1)
	redeliver := func(ctx context.Context) error {
		_, err := c.Apply(ctx, lockledger.Once("{"+healthy+"}paid"), lockledger.Add("{"+healthy+"}a", 1), lockledger.Add("{"+dead+"}b", 1))
		return err
	}
	must(t, redeliver(ctx))
	held, done := acquire(ctx, t, c, lockledger.Exclusive(dead)), make(chan error)
	add := func() {
		done <- patient.Insist(ctx, func(ctx context.Context) error {
			_, err := c.Apply(ctx, lockledger.Add(healthy, 1), lockledger.Add(dead, 1))
			return err
		})
	}
	for range 6 {
		go add()
	}
	time.Sleep(2 * time.Second)
	cl.kill(t, second...)
	soon, stop := context.WithTimeout(ctx, time.Second)
	defer stop()
	_ = held.Release(soon) // which has no answer yet
	putWithin := func(d time.Duration) {
		t.Helper()
		ctx, cancel := context.WithTimeout(ctx, d)
		defer cancel()
		must(t, put(ctx, c, healthy, "10"))
	}
	// The id ages in the healthy shard, so a job that was tried in vain would at last be paid again.
	wantPaid := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(ctx, 9*time.Second)
		defer cancel()
		wantError(t, patient.Insist(ctx, redeliver), lockledger.ErrAlreadyCommitted)
	}
	wantPaid()
	putWithin(55 * time.Second)
	wantPaid()
	// Calls that begin now take nothing, Go's own too.
	go add()
	go func() {
		done <- c.Update(ctx, func(*lockledger.Tx) error { return nil }, lockledger.Exclusive(healthy), lockledger.Exclusive(dead))
	}()
	go func() {
		_, err := c.Get(ctx, healthy, dead)
		done <- err
	}()
	time.Sleep(100 * time.Millisecond)
	putWithin(20 * time.Second)
	// A try still hears of a busy record that comes before the dead shard, and first of a paid id.
	held = acquire(ctx, t, c, lockledger.Exclusive(healthy))
	for id, want := range map[string]error{"": lockledger.ErrBusy, "new": lockledger.ErrBusy, "paid": lockledger.ErrIDReused} {
		locks := []lockledger.Lock{lockledger.Exclusive(healthy), lockledger.Exclusive(dead)}
		if id != "" {
			locks = append(locks, lockledger.Once("{"+healthy+"}"+id))
		}
		soon, stop := context.WithTimeout(ctx, 9*time.Second)
		_, err := c.TryAcquire(soon, locks...)
		stop()
		wantError(t, err, want)
	}
	must(t, held.Release(ctx))
	go func() {
		g, err := c.TryAcquire(ctx, lockledger.Exclusive("{"+healthy+"}c"), lockledger.Exclusive("{"+dead+"}d"))
		if err == nil {
			err = g.Release(ctx)
		} else if errors.Is(err, lockledger.ErrBusy) { // it came after the reader below
			err = nil
		}
		done <- err
	}()
	time.Sleep(100 * time.Millisecond)
	must(t, acquire(ctx, t, c, lockledger.Shared("{"+healthy+"}c")).Release(ctx))
	cl.start(t, second...)
	for range 10 {
		must(t, <-done)
	}
	wantValue(ctx, t, c, healthy, "17")
}

// Each command is a new client, which would take 30 s to learn that the shard is down.
func TestACommandWithATimeoutTakesNothingWhileOneOfItsShardsIsDown(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl, second := apart(t)
	c, healthy, dead := open(ctx, t, cl.profile(), lockledger.WithLease(time.Minute)), onShard(t, cl, "fees", 0), onShard(t, cl, "account", 1)
	cl.kill(t, second...)
	add := exec.CommandContext(ctx, binary, "add", "--profile", cl.profile(), "--timeout", "1h", healthy, "1", dead, "1")
	must(t, add.Start())
	for range 30 {
		time.Sleep(100 * time.Millisecond)
		g, err := c.TryAcquire(ctx, lockledger.Exclusive(healthy))
		must(t, err)
		must(t, g.Release(ctx))
	}
	cl.start(t, second...)
	must(t, add.Wait())
	wantValue(ctx, t, c, healthy, "1")
}
