package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The second shard's leader hears that the first has handed over, and its witnesses have yet to.
func TestAnHonestLeaderIsNotRefusedForHearingOfAChangeFirst(t *testing.T) {
	w, c := written(t, sim.Config{Shards: 2})
	names, order := w.File.Probes(), begin(t, w, w.ChangeWitnesses(0, 1, 2, 3, 4))
	refused := false
	w.Logged = func(_ *sim.Node, line string) {
		refused = refused || strings.HasPrefix(line, "refused a batch") && strings.Contains(line, "another version of the cluster file")
	}
	late := w.Drop(ofSecondShard, func(p *sim.Packet) bool {
		o, ok := p.Message.(*wire.Order)
		return ok && o.Decided != nil && slices.Contains(w.Witnesses[:2], p.To)
	})
	if !w.Until(soon, func() bool { return w.FileOf(0) == order.File }) {
		t.Fatal("the first shard has not handed over")
	}
	transfer := c.Acquire(sim.Exclusive(names[0]), sim.Exclusive(names[1]))
	if !transfer.AwaitGrant(soon) {
		t.Fatalf("no grant: %v", transfer.Err)
	}
	w.Drop(sim.From(c.Node), ofSecondShard)
	transfer.Commit("paid", "paid")
	epoch := w.Certified(1).Epoch
	if w.Until(3*time.Second, func() bool { return refused }) || w.Certified(1).Epoch != epoch {
		t.Error("witnesses refuse an honest leader's batch, which has an outcome of the first shard's new witnesses")
	}
	for _, n := range w.Witnesses {
		if held := n.Witness(1).Evidence(); len(held) > 0 {
			t.Errorf("%v holds evidence: %s", n, held[0].Summary)
		}
	}

	late.Remove()
	takesEffect(t, w, order)
	expectValue(t, w.AddClient(c.Member.Credential.Role, 0), names[1], "paid")
}
