package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A witness that is left out must fetch the batch from its peers, and the next large write may have to wait for it.
func TestWideLinksBringLargeWritesToEveryWitness(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30})
	c := w.AddClient(cluster.Worker, 0)
	w.Drop(sim.From(c.Node), sim.Is[*wire.Relay]) // so that the leader's copies come first
	write := func() {
		call := c.Acquire(sim.Exclusive("a"), sim.Exclusive("b"))
		if !call.AwaitGrant(time.Second) {
			t.Fatal("free records were not granted")
		}
		call.Commit(longValue, longValue)
		w.Run(50 * time.Millisecond)
	}
	write()                       // which shows that the links are wide
	takers := map[uint64]uint16{} // by batch, as bits
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Proposed); ok && len(m.Body) > len(longValue) {
			takers[m.Proposal.Index] |= 1 << p.To.Index
		}
	})
	const writes = 40
	for range writes {
		write()
	}
	whole := 0
	for _, witnesses := range takers {
		if witnesses == 1<<len(w.Witnesses)-1 {
			whole++
		}
	}
	if whole != writes {
		t.Errorf("of %d large writes, %d went to every witness", writes, whole)
	}
}
