package liar_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader acts as if it lacked a long commit, whose credit the client's next write needs. A commit alone holds no batch.
func TestHoldingALongCommitLetsNoReadPassTheNextWrite(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{5 * ms, 400 * ms} { // before and after the commit is relayed as overdue
		w := newWorld(t, sim.Config{})
		victim, reader, leader := w.client(0), w.client(0), w.Leader(0)
		w.need("a first read", reader.Get("a").AwaitEnd(time.Second))
		call := w.hold(victim, sim.Exclusive("long"))
		w.Run(50 * ms)
		held := w.Hold(sim.To(leader), func(p *sim.Packet) bool { return p.From == victim.Node || sim.Is[*wire.Offers](p) })
		call.Commit(strings.Repeat("x", 8000))
		w.Run(later)
		write := putOf(victim, "a", 1000)
		w.Run(20 * ms)
		if reader.Get("a").AwaitEnd(300 * ms) {
			t.Errorf("a read is answered ahead of a write that was made %v after the commit", later)
		}
		held.Release()
		w.need("the write", write.AwaitEnd(2*time.Second))
	}
}
