package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

var (
	seed  = flag.Uint64("seed", 0, "run only this seed, and print its log")
	trace = flag.Bool("trace", false, "with -seed, print every message too")
	first = flag.Uint64("first", 1, "the first seed to run. Add 500000000 for busy clients, 1000000000 for requests across shards, as much again for posts among them, "+
		"250000000 for very low limits, 125000000 for shards that fill and empty, 1953125 for peeks and batches, 3906250 for confined and expiring keys, 7812500 for early commits, 15625000 for a reader of the change feed, 62500000 for changes of the cluster file, and 31250000 for gateways")
	seeds    = flag.Uint64("seeds", 0, "how many seeds to run")
	perCore  = flag.Uint64("per-core", 2, "how many seeds to run for each core, without -seeds")
	limit    = flag.Duration("for", time.Hour, "start no seed after this long")
	failures = flag.Int64("failures", 10, "stop after this many seeds have failed")
)

func TestRandomRuns(t *testing.T) {
	if *seed != 0 {
		if _, err := sim.Run(*seed, os.Stdout, *trace); err != nil {
			t.Fatal(err)
		}
		return
	}
	cores := runtime.GOMAXPROCS(0)
	if *seeds == 0 {
		*seeds = *perCore * uint64(cores)
	}
	var (
		next    atomic.Uint64
		failed  atomic.Int64
		wg      sync.WaitGroup
		mu      sync.Mutex
		total   = sim.Result{Counts: map[string]int{}}
		slowest uint64
		passed  int
		began   = time.Now()
	)
	for range cores {
		wg.Go(func() {
			for n := next.Add(1); n <= *seeds && failed.Load() < *failures && time.Since(began) < *limit; n = next.Add(1) {
				seed := *first + n - 1
				result, err := sim.Run(seed, nil, false)
				if err != nil {
					failed.Add(1)
					t.Errorf("seed %d: %v", seed, err)
					continue
				}
				mu.Lock()
				passed++
				total.Messages += result.Messages
				if result.Recovery > total.Recovery {
					total.Recovery, slowest = result.Recovery, seed
				}
				for name, count := range result.Counts {
					total.Counts[name] += count
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	summary := fmt.Sprintf("%d seeds passed, %d messages, slowest recovery %v (seed %d)", passed, total.Messages, total.Recovery.Round(time.Millisecond), slowest)
	for _, name := range slices.Sorted(maps.Keys(total.Counts)) {
		summary += fmt.Sprintf(", %s %d", name, total.Counts[name])
	}
	t.Log(summary)
	// Runs that no longer reach these would pass for nothing.
	events := []string{"committed", "commit failed", "commit unknown", "lost", "expiries", "operator's word", "disks set aside", "refilling from a checkpoint", "starting a new session", "evidence: proof",
		"gets", "deletes", "forgotten deletions", "apply: committed", "apply: commit unknown", "unmet", "still unmet", "already committed"}
	reached := func(runs int, events ...string) {
		if passed < runs {
			t.Logf("NOT CHECKED, in fewer than %d runs: that they reach %q", runs, events)
			return
		}
		for _, event := range events {
			if total.Counts[event] == 0 {
				t.Errorf("%q never happened", event)
			}
		}
	}
	reached(500, events...)
	if *first%(2*sim.EarlySeeds) >= sim.EarlySeeds {
		reached(20, "early commits", "stale commits")
	}
	if *first >= sim.AcrossSeeds+sim.PostSeeds {
		reached(100, "post: committed", "post: commit unknown", "post: commit failed")
	}
	if *first%sim.BusySeeds >= sim.TightSeeds {
		reached(20, "sessions refused", "sessions dropped or forgotten")
	}
	if *first%sim.TightSeeds >= sim.FullSeeds {
		reached(20, "shards filled", "shards emptied", "refused as full")
	}
	if *first%sim.FullSeeds >= sim.ChangeSeeds {
		reached(100, "changes", "newcomers that were known", "removed sites revived", "runs with a stop that had no leader")
	}
	if *first%sim.RightsSeeds >= sim.LineSeeds {
		reached(20, "peeks", "job in turn: committed", "out of turn")
	}
	if *first%sim.EarlySeeds >= sim.RightsSeeds {
		reached(20, "renewals", "tenant: committed", "tenant: expired", "tenant: forbidden", "answers with own names")
	}
	if *first%sim.AcrossSeeds >= sim.BusySeeds {
		reached(50, "offers", "lending the state", "false signatures certified")
	}
}

func TestSameSeedSameRun(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a, _ := sim.Run(seed, nil, false)
			b, _ := sim.Run(seed, nil, false)
			if a.Messages == 0 || a.Digest != b.Digest {
				t.Errorf("%d messages with digest %x, then %d with %x", a.Messages, a.Digest, b.Messages, b.Digest)
			}
		})
	}
}
