package liar_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// keepsLock has the leader answer a holder among so many readers' sessions, and then shun it.
func keepsLock(t *testing.T, lease time.Duration, readers int) bool {
	w := newWorld(t, sim.Config{Witnesses: 5})
	victim, leader := w.client(lease), w.Leader(0)
	holder := victim.Acquire(sim.Exclusive("a"))
	w.need("a grant", holder.AwaitGrant(time.Second))
	var crowd []*sim.Client
	for range readers {
		c := w.AddClient(cluster.Reader, 0)
		crowd = append(crowd, c)
		call := c.Acquire(sim.Shared("b"))
		w.need("a reader's grant", call.AwaitGrant(time.Second))
		call.Release()
	}
	w.Run(50 * ms)
	held := w.Hold(sim.To(leader), sim.Is[*wire.Frame])
	for _, c := range crowd {
		c.Acquire(sim.Shared("b"))
	}
	w.Run(5 * ms)
	call := victim.Acquire(sim.Shared("b"))
	w.Run(5 * ms)
	held.Release()
	w.need("a read", call.AwaitGrant(time.Second))
	w.Drop(sim.From(victim.Node), sim.To(leader))
	w.Drop(sim.From(leader), sim.To(victim.Node))
	w.Drop(sim.To(leader), sim.Is[*wire.Offers])
	w.Run(2 * lease)
	return holder.Valid()
}

func TestACrowdHelpsNoLeaderToStarveAHolder(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, lease := range []time.Duration{2000 * ms, 2500 * ms, 3000 * ms, 3500 * ms, 5000 * ms} {
		for _, readers := range []int{0, 100} {
			if !keepsLock(t, lease, readers) {
				t.Errorf("with a lease of %v, among %d readers' sessions, the lock is lost", lease, readers)
			}
		}
	}
}
