package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestRandomRunsWithPosts(t *testing.T) {
	lengthy.Test(t)
	for _, n := range []uint64{0, 1, sim.FeedSeeds + 2} {
		t.Run(fmt.Sprint(sim.AcrossSeeds+sim.PostSeeds+n), func(t *testing.T) {
			t.Parallel()
			if result, err := sim.Run(sim.AcrossSeeds+sim.PostSeeds+n, nil, false); err != nil || result.Counts["post: committed"] == 0 {
				t.Fatalf("%d posts have committed: %v", result.Counts["post: committed"], err)
			}
		})
	}
}

// The job's pin is drawn in a full shard, and waits there.
func TestAPostKeepsItsPlaceInAFullShard(t *testing.T) {
	for name, c := range map[string]struct {
		reopens bool
		floor   int64
		err     error
		verdict job.Verdict
		value   string
	}{
		"it reopens":                   {true, 0, nil, job.Done, "1"},
		"it stays full":                {false, 0, session.ErrFull, job.Done, ""},
		"a condition at home is first": {false, 2, nil, job.BelowFloor, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Witnesses: 3, Shards: 2})
			worker, names := w.AddClient(cluster.Worker, wire.MaxLease), []string{onEachShard(w, "a")[0], onEachShard(w, "b")[1]}
			fill(t, w, 0)
			holder, call := hold(t, worker, names[:1]), worker.Post(sim.Add(names[0], 1, 0), sim.Add(names[1], 1, c.floor))
			w.Run(time.Second)
			later := worker.Get(names...)
			if c.reopens {
				each(w.Witnesses, func(n *sim.Node) { n.Capacity = 0 })
			}
			w.Run(5 * time.Second)
			holder.Release()
			if call.AwaitEnd(time.Second); !call.Ended || !errors.Is(call.Err, c.err) || call.Request.Job.Verdict != c.verdict {
				t.Fatalf("it ends with %v and the verdict %d", call.Err, call.Request.Job.Verdict)
			}
			if !later.AwaitGrant(time.Second) || later.Value(0) != c.value || later.Value(1) != c.value {
				t.Errorf("a later read is granted: %v, and does not find %q", later.Granted, c.value)
			}
		})
	}
}
