package e2e

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// watchUntil fails on a value that does not follow the one before, and ends at a last one.
func watchUntil(ctx context.Context, c *lockledger.Client, name string, last int, seen func(int)) error {
	before := lockledger.Write{}
	for w, err := range c.Watch(ctx, name) {
		n, _ := strconv.Atoi(string(w.New))
		if err != nil {
			return err
		} else if w.Name != name || w.Version != uint64(n) || string(w.Old) != string(before.New) || before.Name != "" && w.Version <= before.Version {
			return fmt.Errorf("%+v follows %+v", w, before)
		} else if seen(n); n == last {
			return nil
		}
		before = w
	}
	return errors.New("the loop has ended by itself")
}

func TestWatchersGetTheLatestValueWhileEachWitnessDiesInTurn(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2")
	watcher, writer := open(ctx, t, c.profile()), open(ctx, t, c.profile())
	const names, rounds = 300, 4 // more than one edit holds
	group, watching := errgroup.WithContext(ctx)
	seen := make(chan int, 2*names*(rounds+1))
	var steps []lockledger.Step
	for n := range 2 * names { // two watchers share each name
		group.Go(func() error {
			return watchUntil(watching, watcher, fmt.Sprint("w/", n/2), rounds, func(n int) { seen <- n })
		})
		if n < names {
			steps = append(steps, lockledger.Add(fmt.Sprint("w/", n), 1))
		}
	}
	for round := 0; ; round++ {
		for range 2 * names {
			select {
			case got := <-seen:
				if got != round {
					t.Fatalf("a watcher has %d in round %d", got, round)
				}
			case <-watching.Done():
				if must(t, group.Wait()); round < rounds {
					t.Fatal("the watchers have ended early")
				}
			}
		}
		if round == rounds {
			break
		}
		witness := fmt.Sprint("witness-", round)
		if round < 3 {
			c.kill(t, witness)
		}
		for part := range 3 {
			_, err := writer.Apply(ctx, steps[part*names/3:][:names/3]...)
			must(t, err)
		}
		if round < 3 {
			c.start(t, witness)
		}
	}
	must(t, group.Wait())
}

func TestAWatchGivesDeletionsSkipsAheadAndEndsWithItsClient(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	watcher, writer := open(ctx, t, c.profile()), open(ctx, t, c.profile())
	must(t, put(ctx, writer, "a", "first"))
	next, stop := iter.Pull2(watcher.Watch(ctx, "a"))
	defer stop()
	expect := func(want string) {
		t.Helper()
		if w, err, _ := next(); err != nil || fmt.Sprintf("%s>%s %v %d", w.Old, w.New, w.New == nil, w.Version) != want {
			t.Fatalf("it yields %+v (%v), and not %s", w, err, want)
		}
	}
	held, err := writer.Acquire(ctx, lockledger.Exclusive("a"))
	must(t, err)
	expect(">first false 1")
	must(t, held.Release(ctx))
	_, err = writer.Apply(ctx, lockledger.Delete("a"))
	must(t, err)
	expect("first> true 2")

	// A second loop has the last write, so the first has had them all for over a quarter of a second.
	for n := range 5 {
		must(t, put(ctx, writer, "a", fmt.Sprint(n)))
	}
	must(t, put(ctx, writer, "b", "1"))
	must(t, watchUntil(ctx, watcher, "b", 2, func(n int) { must(t, put(ctx, writer, "b", fmt.Sprint(n+1))) }))
	time.Sleep(300 * time.Millisecond)
	expect(">4 false 7")

	must(t, watcher.Close())
	if _, err, _ := next(); !errors.Is(err, lockledger.ErrClosed) {
		t.Errorf("after Close it yields %v", err)
	}
	for _, err := range writer.Watch(ctx, "") {
		if !errors.Is(err, lockledger.ErrInvalid) {
			t.Errorf("an empty name gives %v", err)
		}
	}
}

func TestAWatchEndsWithItsCredential(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, end := range endsOfACredential {
		t.Run(name, func(t *testing.T) {
			r := newRunbook(t, "--coordinators", "1")
			key := r.keygen("tenant")
			r.run("enrol --owner @owner --role worker --out @tenant --write old/ --write own/ --expires 1h --key " + key)
			r.passToHeir("operator")
			r.copyProfile("tenant", "copy")
			next, stop := iter.Pull2(r.withBooks("copy", "").Watch(r.ctx, "old/secret"))
			defer stop()
			_, err, _ := next()
			must(t, err)
			end(r, key)
			if _, err, _ := next(); !errors.Is(err, lockledger.ErrDenied) {
				t.Errorf("it yields %v", err)
			}
		})
	}
}
