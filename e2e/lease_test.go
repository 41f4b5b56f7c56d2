package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// shortLease keeps waits for an expiry short, yet survives a loaded machine.
const shortLease = 2 * time.Second

func TestLiveHolderOutlastsItsLease(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c, name := open(ctx, t, common(t).profile(), lockledger.WithLease(shortLease)), fresh()
	g := acquire(ctx, t, c, lockledger.Exclusive(name))
	next := enqueue(ctx, t, open(ctx, t, common(t).profile(), lockledger.WithLease(shortLease)), lockledger.Shared(name))
	select {
	case <-g.Lost():
		t.Fatal("a healthy holder lost its lock")
	case <-time.After(5 * shortLease / 2):
	}
	add(g, name, 1)
	must(t, g.Commit(ctx))
	if got := number(next.granted(t).Value(name)); got != 1 {
		t.Errorf("the waiter read %d, want 1", got)
	}
}

func TestHolderCutOffSilently(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		profile, link := cl.distantProfile(t)
		holder, other := open(ctx, t, profile, lockledger.WithLease(shortLease)), open(ctx, t, cl.profile())
		names, locks := exclusives(4)
		stale := acquire(ctx, t, holder, locks...)
		lost := stale.Lost() // taken now, so that only the holder's own timer can close it
		link.Blackhole()

		g := acquire(ctx, t, other, locks[0])
		select {
		case <-lost:
		default:
			t.Fatal("the next holder was granted the record before Lost closed")
		}
		if g.Token(names[0]) <= stale.Token(names[0]) {
			t.Errorf("the token went from %d to %d", stale.Token(names[0]), g.Token(names[0]))
		}
		must(t, g.Release(ctx))

		link.Heal()
		for _, name := range names {
			stale.Set(name, []byte("late"))
		}
		wantError(t, stale.Commit(ctx), lockledger.ErrLost)
		for _, name := range names {
			wantValue(ctx, t, other, name, "")
		}
		must(t, put(ctx, holder, names[0], "the client carries on"))
	})
}

func TestCommitWithoutAnAnswer(t *testing.T) {
	ctx := begin(t)
	profile, link := common(t).distantProfile(t)
	c, other := open(ctx, t, profile), open(ctx, t, common(t).profile())
	name, once := fresh(), lockledger.Once(fresh())
	g := acquire(ctx, t, c, lockledger.Exclusive(name), once)
	add(g, name, 1)
	link.Blackhole()
	brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	wantError(t, g.Commit(brief), lockledger.ErrUnknownOutcome)
	link.Heal()

	g, err := other.Acquire(ctx, lockledger.Exclusive(name), once)
	if !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		must(t, err)
		add(g, name, 1)
		must(t, g.Commit(ctx))
	}
	wantValue(ctx, t, other, name, "1")
}

// Long values across shards need a reservation first. A caller that gives up before then has written nothing.
func TestCommitThatGivesUpWhileItReserves(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	profile, link := sharded(t).distantProfile(t)
	var names []string
	var locks []lockledger.Lock
	for i := range 30 { // so that they lie across shards
		names = append(names, fresh())
		locks = append(locks, lockledger.Exclusive(names[i]))
	}
	g := acquire(ctx, t, open(ctx, t, profile), locks...)
	for _, name := range names {
		g.Set(name, make([]byte, 1000))
	}
	link.Blackhole()
	brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	if err := g.Commit(brief); err == nil || errors.Is(err, lockledger.ErrUnknownOutcome) {
		t.Fatalf("Commit gave %v", err)
	}
	link.Heal()
	other := open(ctx, t, sharded(t).profile())
	for _, name := range names {
		wantValue(ctx, t, other, name, "")
	}
}

func waitersOn(ctx context.Context, t *testing.T, name string) int {
	t.Helper()
	var locks struct{ Records []struct{ Waiters int } }
	stdout, stderr, _ := command(ctx, t, "locks", "--json", "--profile", common(t).profile(), name)
	if err := json.Unmarshal([]byte(stdout), &locks); err != nil || len(locks.Records) != 1 {
		t.Fatalf("locks printed %q and %q", stdout, stderr)
	}
	return locks.Records[0].Waiters
}

func TestDeadWaitersLeaveTogether(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c, name := open(ctx, t, common(t).profile()), fresh()
	held := acquire(ctx, t, c, lockledger.Exclusive(name))
	churn := make([]*waiter, 1000)
	for i := range churn {
		brief, cancel := context.WithTimeout(ctx, time.Duration(i)*200*time.Microsecond)
		defer cancel()
		churn[i] = startAcquire(brief, c, lockledger.Exclusive(name))
	}
	for _, w := range churn {
		if w.result() == nil {
			t.Fatal("a held record was granted")
		}
	}

	// Were their leases to run out one after another, they would far outlast the test.
	const dead = 100
	doomed, kill := context.WithCancel(ctx)
	defer kill()
	for started := 1; started <= dead; started++ {
		cmd := exec.CommandContext(doomed, binary, "run", "--profile", common(t).profile(), name, "--", "true")
		must(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // reports the kill
		// Ten at a time, which a small machine can start without starving the cluster.
		if started%10 == 0 {
			eventually(ctx, t, "the waiters to queue", func() bool { return waitersOn(ctx, t, name) == started })
		}
	}
	live := enqueue(ctx, t, c, lockledger.Exclusive(name))
	kill()
	must(t, held.Release(ctx))
	live.granted(t)
}

// openDoomed opens clients that the test will cut off. Close then waits for an
// answer in vain, so they are closed all at once.
func openDoomed(ctx context.Context, t *testing.T, profile string, n int) (clients []*lockledger.Client) {
	t.Helper()
	for range n {
		clients = append(clients, open(ctx, t, profile))
	}
	t.Cleanup(func() {
		var wg sync.WaitGroup
		for _, c := range clients {
			wg.Go(func() { _ = c.Close() })
		}
		wg.Wait()
	})
	return clients
}

func TestMassExpiry(t *testing.T) { massExpiry(t, network.Blackhole) }

// A closed connection does not show that its holder has stopped.
func TestMassExpiryOnClosedLinks(t *testing.T) { massExpiry(t, network.Cut) }

func massExpiry(t *testing.T, cutOff func(network)) {
	t.Helper()
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		const clients, workersEach = 10, 300
		// If this holder keeps its lock and the heirs' client does not, the test's 6,000 goroutines have starved their process.
		letGo := holdElsewhere(ctx, t, cl)
		healthy, kept := open(ctx, t, cl.profile()), fresh()
		held := acquire(ctx, t, healthy, lockledger.Exclusive(kept))
		profile, link := cl.distantProfile(t)
		_, locks := exclusives(clients * workersEach)
		doomed := openDoomed(ctx, t, profile, clients)
		var holders, heirs []*waiter
		for i, lock := range locks {
			holders = append(holders, startAcquire(ctx, doomed[i/workersEach], lock))
		}
		for i, w := range holders {
			w.granted(t)
			heirs = append(heirs, startAcquire(ctx, healthy, locks[i]))
		}

		cutOff(link)
		for i, w := range heirs {
			w.granted(t)
			if !isLost(holders[i].grant) {
				t.Fatal("a record was granted anew before its holder's Lost closed")
			}
		}
		add(held, kept, 1)
		must(t, held.Commit(ctx))
		letGo()
	})
}

// holdElsewhere has another process take a lock. letGo fails the test if that has lost it meanwhile.
func holdElsewhere(ctx context.Context, t *testing.T, cl *cluster) (letGo func()) {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, "run", "--profile", cl.profile(), fresh(), "--", "sh", "-c", "echo; exec cat")
	cmd.Stderr = &stderr
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	letGo = sync.OnceFunc(func() {
		if err := errors.Join(in.Close(), cmd.Wait()); err != nil && !t.Failed() {
			t.Errorf("a healthy holder: %v: %s", err, &stderr)
		}
	})
	t.Cleanup(letGo)
	_, err = out.Read(make([]byte, 1))
	must(t, err)
	return letGo
}
