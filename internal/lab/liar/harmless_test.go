package liar_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// transfer has a client append to a record in each shard, over and over. It fails the test if it reads half a transfer.
func (w *world) transfer(c *sim.Client, saved, failed *int) {
	call := c.Acquire(sim.Exclusive(w.record("from", 0)), sim.Exclusive(w.record("to", 1)))
	call.Changed = func() {
		switch {
		case call.Ended:
			if call.Err == nil {
				*saved++
			} else {
				*failed++
			}
			w.After(10*ms, func() { w.transfer(c, saved, failed) })
		case call.Lost:
		case call.Value(0) != call.Value(1) || len(call.Value(0)) < *saved:
			w.Failf("read %q and %q after %d transfers", call.Value(0), call.Value(1), *saved)
		default:
			w.After(10*ms, func() { call.Commit(call.Value(0)+"+", call.Value(1)+"+") })
		}
	}
}

func atRandom(c *liar.Cheat) bool { return strings.HasPrefix(c.Name, "random") }

// The workers check each grant. Only the random cheats may cost a call, or leave evidence.
func TestHarmlessCheatsBreakNoPromise(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range liar.Cheats {
		for seed := uint64(0); c.Harmless() && !c.Forges() && c != liar.LapsedApply && (seed == 0 || atRandom(c) && seed < 6); seed++ {
			t.Run(fmt.Sprint(c.Name, "/", seed), func(t *testing.T) {
				t.Parallel()
				cfg := sim.Config{Seed: seed}
				if seed >= 4 {
					cfg.Rules = 5 // as in every cluster during its upgrade
				}
				w := worldFor(t, c, cfg)
				keys := w.Keys()
				if c.Needs&(liar.LyingGateway|liar.Gateways) != 0 {
					w.orders[w.gateways(2)] = liar.Orders{Cheat: c}
				}
				writers, _ := w.contend(20 * ms)
				keys.Worker = writers[0].Member
				var saved, failed int
				for i := 0; i < 2 && c.Needs&liar.Transfers != 0; i++ {
					w.transfer(w.client(0), &saved, &failed)
				}
				for i := 0; i < 4 && c.Needs&liar.Newcomers != 0; i++ {
					w.After(time.Duration(1+i)*300*ms, func() { w.work(writers[0].Another(), sim.Shared(w.record("hot", 0)), 20*ms) })
				}
				if c.Needs&liar.Pests != 0 {
					w.pester(w.clientOf(keys.Reader), wire.Opener{})
				}
				w.Run(200 * ms)
				leader := w.Leader(c.Shard)
				w.orders[leader] = liar.Orders{Cheat: c, Keys: keys}
				w.Run(2 * time.Second)
				w.need("the lie", w.lied[leader] != 0)
				w.need("service", w.serves())
				w.need("transfers", c.Needs&liar.Transfers == 0 || saved > 0)
				if w.clears(leader); !atRandom(c) && failed > 0 {
					t.Errorf("%d transfers failed", failed)
				}
			})
		}
	}
}
