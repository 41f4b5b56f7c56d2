package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestRulesRiseOnlyByTheOwnersOrder(t *testing.T) {
	w, c := written(t, sim.Config{Shards: 2, Rules: wire.Rules - 1})
	tried := 0
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Tried](p) {
			tried++
		}
	})
	expectRules := func(want uint16) {
		t.Helper()
		w.Run(time.Second)
		for _, n := range w.Witnesses {
			for shard := range uint16(2) {
				if witness := n.Witness(shard); witness.Ledger.Rules() != want || len(witness.Evidence()) > 0 {
					t.Fatalf("%s is under rules %d in shard %d, with the evidence %v", n, witness.Ledger.Rules(), shard, witness.Evidence())
				}
			}
		}
		if (tried > 0) != wire.TrialMessage.In(want) {
			t.Fatalf("%d later messages were sent under rules %d", tried, want)
		}
	}
	expectRules(wire.Rules - 1)
	held := hold(t, c, "held")
	w.Witnesses[2].Crash() // it replays across the change
	order := begin(t, w, w.Change(func(f *cluster.File) { f.Rules = wire.Rules }))
	w.Run(time.Second)
	w.Witnesses[2].Restart()
	takesEffect(t, w, order)
	commit(t, held, "still held")
	expectValue(t, c, "kept", "before")
	expectRules(wire.Rules)
}
