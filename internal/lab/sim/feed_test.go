package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestTheFeedFollowsRandomRunsAcrossShards(t *testing.T) {
	lengthy.Test(t)
	for _, seed := range []uint64{0, 1, sim.BusySeeds + sim.GatewaySeeds + 23} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result, err := sim.Run(sim.AcrossSeeds+sim.FeedSeeds+seed, nil, false); err != nil || result.Counts["commits in the feed"] == 0 {
				t.Fatalf("%d commits: %v", result.Counts["commits in the feed"], err)
			}
		})
	}
}

// feedWorld is a cluster whose witnesses turn pages and write checkpoints every few commits.
type feedWorld struct {
	*sim.World
	t       *testing.T
	client  *sim.Client
	commits int
}

func newFeedWorld(t *testing.T) *feedWorld {
	w := sim.New(sim.Config{Seed: 1, CheckpointAfter: 8 << 10, LogPerReply: 1 << 10})
	w.Settle(5 * time.Second)
	return &feedWorld{World: w, t: t, client: w.AddClient(cluster.Worker, 0)}
}

func (w *feedWorld) write(commits int) {
	for range commits {
		call := w.client.Acquire(sim.Exclusive("acct/1"))
		call.AwaitGrant(20 * time.Second)
		w.commits++
		if call.Commit(fmt.Sprint(w.commits, strings.Repeat(" ", 500))); !call.AwaitEnd(5 * time.Second) {
			w.t.Fatal(call.Err, w.Err())
		}
	}
}

// askOnce is a reader that asks one witness one question, and goes away.
func (w *feedWorld) askOnce() { w.client.Send(0, w.Witnesses[0], &wire.FetchChanges{}) }

func (w *feedWorld) wantAllCommits() {
	w.t.Helper()
	f := w.AddFeedReader()
	if !f.CatchUp(10 * time.Second) {
		w.t.Fatalf("the reader is stuck after batch %d (%v)", len(f.Logs[0]), w.Err())
	}
	if commits, err := f.Logs.After("", ""); err != nil || len(commits) != w.commits {
		w.t.Fatalf("%d of %d commits (%v)", len(commits), w.commits, err)
	}
}

func TestChangesFromBeforeACheckpointOutlastARestartOfAll(t *testing.T) {
	for name, end := range map[string]func(*sim.Node){"stop": (*sim.Node).Stop, "kill": (*sim.Node).Kill, "power cut": (*sim.Node).Crash} {
		t.Run(name, func(t *testing.T) {
			w := newFeedWorld(t)
			w.askOnce()
			for _, commits := range []int{1, 25, 25, 25} { // the first restart comes before any checkpoint
				w.write(commits)
				for _, n := range w.Witnesses {
					end(n)
				}
				for _, n := range w.Witnesses {
					n.Start()
				}
			}
			w.Settle(20 * time.Second)
			w.Witnesses[0].Wipe() // the one that was asked
			w.wantAllCommits()
		})
	}
}

func TestNoChangesGoToTheDiskWithoutAReader(t *testing.T) {
	w := newFeedWorld(t)
	w.write(60)
	for _, n := range w.Witnesses {
		if last := n.Witness(0).Store.ChangesSaved(); last != 0 {
			t.Errorf("%s has saved the changes up to batch %d", n, last)
		}
	}
	if f := w.AddFeedReader(); f.CatchUp(time.Second) || len(f.Logs[0]) > 0 || w.Err() != nil {
		t.Errorf("a reader got %d batches that should have left the memory (%v)", len(f.Logs[0]), w.Err())
	}
}

func TestACoordinatorGetsNoChanges(t *testing.T) {
	w := newFeedWorld(t)
	w.write(1)
	pages, refusals := w.Hold(sim.Is[*wire.Changes]), w.Hold(sim.Is[*wire.Response])
	w.Coordinators[0].Send(0, w.Witnesses[0], &wire.FetchChanges{Kind: wire.FirstPage})
	if w.Run(time.Second); len(pages.Held) != 0 || len(refusals.Held) != 1 {
		t.Errorf("%d pages and %d refusals", len(pages.Held), len(refusals.Held))
	}
}

func TestABatchOfSeveralPagesComesWholeFromAnyWitnesses(t *testing.T) {
	w := newFeedWorld(t)
	w.askOnce()
	for range 3 {
		var calls []*sim.Call
		for n := range 8 {
			calls = append(calls, w.client.Acquire(sim.Exclusive(fmt.Sprint("large/", n))))
		}
		w.Run(time.Second)
		for _, call := range calls {
			w.commits++
			call.Commit(fmt.Sprint(w.commits, strings.Repeat(" ", wire.LongValue)))
		}
		w.Run(time.Second)
	}
	w.wantAllCommits()
	for _, n := range w.Witnesses {
		n.Crash()
		n.Start()
	}
	w.Settle(20 * time.Second)
	w.wantAllCommits()
}

// Workers with the longest lease die at every moment of a transfer.
func TestADeadWorkersLeaseHoldsUpNoLaterCommit(t *testing.T) {
	lengthy.Test(t)
	w := start(t, sim.Config{Shards: 2})
	f, acknowledged := w.AddFeedReader(), 0
	for i := range 60 {
		c := w.AddClient(cluster.Worker, wire.MaxLease)
		call := c.Acquire(exclusive(onEachShard(w, fmt.Sprint(i, "/")))...)
		call.Changed = func() { call.Commit("x", "x") }
		w.Run(time.Duration(i) * 400 * time.Microsecond)
		if c.Kill(); call.Ended && call.Err == nil {
			acknowledged++
		}
	}
	hold(t, w.AddClient(cluster.Worker, 0), onEachShard(w, "later/")).Commit("y", "y")
	w.Run(300 * time.Millisecond)
	if _, err := f.Logs.After("", ""); err == nil {
		t.Fatal("no worker has left a transfer unfinished")
	}
	w.Run(1700 * time.Millisecond)
	commits, err := f.Logs.After("", "")
	if err != nil || len(commits) <= acknowledged || string(commits[len(commits)-1].Writes[0].New) != "y" {
		t.Fatalf("after 2 s the feed has %d commits, of over %d (%v)", len(commits), acknowledged, err)
	}
	for _, c := range commits {
		if len(c.Writes) != 2 {
			t.Errorf("a transfer comes with %d writes", len(c.Writes))
		}
	}
}
