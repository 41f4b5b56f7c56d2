package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestARestartOfAllWitnessesCostsNoWaiterItsPlace(t *testing.T) {
	w := newWorld(t, sim.Config{})
	holder, c := hold(t, w.AddClient(cluster.Worker, time.Minute), "a"), w.AddClient(cluster.Worker, wire.MinLease)
	waiter := c.Acquire(sim.Exclusive("a"))
	w.Run(time.Second)
	dialling := w.Isolate(c.Node)
	for _, n := range w.Witnesses {
		n.Kill()
	}
	w.Run(2 * time.Second)
	for _, n := range w.Witnesses {
		n.Start()
	}
	hold(t, w.AddClient(cluster.Worker, 0), "b")
	w.Run(1300 * time.Millisecond)
	dialling.Remove()
	w.Run(3 * time.Second)
	if holder.Release(); !waiter.AwaitGrant(time.Second) {
		t.Errorf("the waiter has ended with %v", waiter.Err)
	}
}
