package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestAClientWithTheNewestFileUsesAShardThatLags(t *testing.T) {
	w, earlier := written(t, sim.Config{Shards: 2})
	name, order := w.File.Probes()[1], begin(t, w, w.ChangeWitnesses(0, 3, 4))
	mend := halfDone(t, w, order, sim.To(w.Server(cluster.Witness, 3), w.Server(cluster.Witness, 4)))
	commit(t, hold(t, earlier, name), "served")

	c := w.AddClient(cluster.Worker, 0)
	c.Kill()
	c.Member = order.Client(cluster.Worker, 1)
	call := c.Another().Acquire(sim.Exclusive(name))
	granted := call.AwaitGrant(20 * time.Second)
	if w.FileOf(1) == order.File {
		t.Fatal("the second shard should still lag")
	}
	knownbug.Shows(t, "newest-file-hangs-on-lagging-shard", !granted && call.Err == nil, "a call gets neither a grant nor an error from a shard that serves others")

	mend()
	takesEffect(t, w, order)
	if !call.AwaitGrant(10*time.Second) || call.Value(0) != "served" {
		t.Fatalf("it is not served once the shard has followed: %v", call.Err)
	}
}

func TestATransferIsFinishedWhileAShardThatLagsHasNoNewcomerLeft(t *testing.T) {
	w, c := written(t, sim.Config{Shards: 2})
	newcomers := []int{3, 4, 5}
	finish := dieInHalfDoneChange(t, w, c, newcomers, newcomers)
	next, name := c.Another(), w.File.Probes()[1]
	commit(t, hold(t, next, "{"+name+"}neighbour"), "served")
	call := next.Acquire(sim.Exclusive(name))
	granted := call.AwaitGrant(30 * time.Second)
	knownbug.Shows(t, "dead-newcomers-strand-locks", !granted && call.Err == nil, "a dead worker keeps its lock")

	finish()
	if !call.AwaitGrant(30*time.Second) || call.Value(0) != "paid" {
		t.Fatalf("the transfer is not finished once the shard has followed: %v", call.Err)
	}
}
