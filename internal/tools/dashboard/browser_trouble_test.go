package dashboard_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// These tests show the page a cluster that is in trouble.

// worker takes locks that last until its test ends.
type worker struct {
	*lockledger.Client
	t *testing.T
}

func newWorker(t *testing.T, c *local.Cluster) worker {
	client := must(lockledger.Open(t.Context(), c.Profile(), lockledger.WithLease(time.Minute)))
	t.Cleanup(func() { client.Close() })
	return worker{client, t}
}

func (w worker) hold(name string) { must(w.Acquire(w.t.Context(), lockledger.Exclusive(name))) }

func (w worker) wait(name string) (giveUp func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	go func() { _, _ = w.Acquire(ctx, lockledger.Exclusive(name)) }() // the lock is never free
	return cancel
}

func (w worker) putLarge(name string) error {
	_, err := w.Apply(w.t.Context(), lockledger.Put(name, make([]byte, lockledger.MaxValue)))
	return err
}

func TestBrowserWithLongWaitsAndQueues(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3})
	w, giveUp := newWorker(t, c), func() {}
	url, _ := serve(t, c.Profile())
	visit(t, func(deed, name string) string {
		switch deed {
		case "hold":
			w.hold(name)
		case "wait":
			giveUp = w.wait(name)
		case "give up":
			giveUp()
		case "stall many":
			for n := range 120 {
				w.hold(fmt.Sprint("many/", n))
				w.wait(fmt.Sprint("many/", n))
			}
		case "crowd":
			w.hold("crowded")
			for range 7 {
				w.wait("crowded")
			}
		}
		return ""
	}, "waits", url)
}

func TestBrowserWithOneShardDown(t *testing.T) {
	c := startAs(t, local.Options{Witnesses: 5, Coordinators: 1, Shards: 2}, func(dir string, o local.Options) error {
		return local.CreateAs(dir, o, sig.GenerateKey(), func(f *cluster.File) error {
			w := f.Shards[0].Witnesses
			f.Shards[0].Witnesses, f.Shards[1].Witnesses = w[:3], []cluster.Node{w[0], w[3], w[4]}
			return nil
		})
	})
	var healthy []string
	for n := 0; len(healthy) < 2; n++ {
		if name := fmt.Sprint("acct/", n); c.File.ShardOf([]byte(name)) == 0 {
			healthy = append(healthy, name)
		}
	}
	w := newWorker(t, c)
	w.hold(healthy[0])
	w.wait(healthy[0])
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = w.Apply(t.Context(), lockledger.Add(healthy[1], 1)) // the page shows whether they pass
		}
	})
	url, _ := serve(t, c.Profile())
	visit(t, func(string, string) string {
		c.Node("witness-3").Kill()
		c.Node("witness-4").Kill()
		return ""
	}, "shards", url, healthy[0])
}

func TestBrowserWithAFullShard(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3, Coordinators: 1, Env: []string{"GOMEMLIMIT=80MiB"}}) // which allows 160 large values
	w, written := newWorker(t, c), 0
	url, _ := serve(t, c.Profile())
	visit(t, func(deed, _ string) string {
		for limit := map[string]int{"almost fill": 140, "fill": 400}[deed]; written < limit; written++ {
			if err := w.putLarge(fmt.Sprint("doc/", written)); errors.Is(err, lockledger.ErrFull) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
		}
		return ""
	}, "full", url)
}

func TestBrowserWithALockThatIsOlderThanTheLog(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3, Coordinators: 1})
	w := newWorker(t, c)
	w.hold("stuck")
	// Witnesses keep their log for ten minutes. But one that refills an emptied disk keeps none from before a checkpoint.
	for !checkpointed(c) {
		check(t, w.putLarge("doc"))
	}
	for _, witness := range c.Witnesses {
		witness.Kill()
		check(t, os.RemoveAll(filepath.Join(witness.Dir(), "data")), witness.Start())
		for limit := time.Now().Add(time.Minute); inspect.ShardStatus(t.Context(), memberOf(c.Profile()), 0).Good < 3; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatal(witness.Name, "does not refill")
			}
		}
	}
	url, _ := serve(t, c.Profile())
	visit(t, nil, "stuck", url, w.Session())
}

func checkpointed(c *local.Cluster) bool {
	return !slices.ContainsFunc(c.Witnesses, func(w *local.Node) bool {
		return len(must(filepath.Glob(filepath.Join(w.Dir(), "data", "*", "checkpoint-*")))) == 0
	})
}
