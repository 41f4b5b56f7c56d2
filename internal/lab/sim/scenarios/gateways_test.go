package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestWorkersLearnNewWitnessesFromTheirGateway(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.Settle(soon)
	gateway := w.AddGateway()
	w.Run(100 * time.Millisecond)
	holder, sleeper := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)
	w.Drop(sim.From(holder.Node, sleeper.Node), func(p *sim.Packet) bool { return p.To != gateway })
	held := holder.Acquire(sim.Exclusive("a"))
	held.AwaitGrant(soon)
	for _, to := range [][]int{{0, 1, 2, 3, 4}, {5, 6, 7}} {
		changeTo(t, w, w.ChangeWitnesses(to...))
	}
	w.Run(2 * holder.Lease)
	if held.Commit("kept"); !held.AwaitEnd(100 * time.Millisecond) {
		t.Fatalf("no commit: %v", held.Err)
	}
	gateway.Restart() // it must now fetch the hand-overs that the sleeper lacks
	w.Run(time.Second)
	if read := sleeper.Acquire(sim.Shared("a")); !read.AwaitGrant(2*time.Second) || read.Value(0) != "kept" {
		t.Fatalf("a client with the first file cannot read: %v", read.Err)
	}
}
