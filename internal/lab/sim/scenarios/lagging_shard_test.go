package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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
	newcomers, left := []int{3, 4, 5}, w.Witnesses
	finish := dieInHalfDoneChange(t, w, c, newcomers, newcomers)
	next, name := c.Another(), w.File.Probes()[1]
	commit(t, hold(t, next, "{"+name+"}neighbour"), "served")
	call := next.Acquire(sim.Exclusive(name))
	if !call.AwaitGrant(30*time.Second) || call.Value(0) != "paid" {
		t.Fatalf("a dead worker keeps its lock: %v", call.Err)
	}
	commit(t, call, "seen")

	finish()
	w.Run(2 * time.Second)
	leaked := w.Hold(sim.To(left...), sim.Is[*wire.Carried])
	names := w.File.Probes()
	transfer := next.Acquire(sim.Exclusive(names[0]), sim.Exclusive(names[1]))
	transfer.AwaitGrant(soon)
	w.Drop(sim.From(next.Node), ofSecondShard)
	transfer.Commit("again", "again")
	if expectValue(t, w.AddClient(cluster.Worker, 0), name, "again"); len(leaked.Held) > 0 {
		t.Error("the sites that have left still get parcels")
	}
}
