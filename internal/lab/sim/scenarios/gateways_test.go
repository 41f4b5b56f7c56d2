package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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

// The frame is put straight into the core, as one is that Screen has passed just before the change.
func TestAGatewayCarriesNoFirstFrameThatItsNewFileRefuses(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.Settle(soon)
	gateway := w.AddGateway()
	w.Run(100 * time.Millisecond)
	changeTo(t, w, w.ChangeWitnesses(0, 1, 3))
	w.Run(time.Second)
	worker := w.AddClient(cluster.Worker, 0)
	w.Drop(sim.From(worker.Node), func(p *sim.Packet) bool { return p.To != gateway })
	void := &wire.Frame{Number: 1, Start: &wire.Start{Cluster: w.File.ID, Lease: wire.MinLease, Role: cluster.Worker}}
	void.SignFirst(worker.Member.Key, worker.Member.Key)
	gateway.Do(0, func() {
		link := core.Peer{Role: cluster.Worker, N: 1 << 20, Key: void.Key}
		gateway.Gateway(0).Receive(link, &wire.Attach{Opener: void.Opener()})
		gateway.Gateway(0).Receive(link, void)
	})
	if !worker.Acquire(sim.Shared("a")).AwaitGrant(2 * time.Second) {
		t.Error("the gateway serves nobody")
	}
}
