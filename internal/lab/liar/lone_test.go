package liar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// No timer of the rule depends on earlier rounds, or on other work in the shard.
func TestSlowRoundsDoNotPutOffEvidence(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, slow := range []time.Duration{0, 300 * ms, 550 * ms} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		victim, leader := w.client(time.Minute), w.Leader(0)
		for range 20 {
			call := victim.Acquire(sim.Exclusive("a"))
			w.need("a grant", call.AwaitGrant(5*time.Second))
			held := w.Hold(sim.From(victim.Node), sim.To(leader))
			call.Commit("1")
			w.Run(slow)
			held.Release()
			w.need("a commit", call.AwaitEnd(5*time.Second))
		}
		w.cheat(leader, "censor-writer")
		victim.Acquire(sim.Exclusive("b"))
		if !w.within(2*time.Second, func() bool {
			v := w.charged(w.Witnesses[0], leader, evidence.WithheldFrame)
			return v != nil && w.Leader(0) != leader
		}) {
			t.Errorf("after rounds of %v, no record and new leader within 2 s", slow)
		}
	}
}

func TestSlowAnswersHelpNoLeaderToStarveAHolder(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, lease := range []time.Duration{3 * time.Second, 5 * time.Second} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		victim, leader := w.client(lease), w.Leader(0)
		holder := victim.Acquire(sim.Exclusive("a"))
		w.need("a grant", holder.AwaitGrant(time.Second))
		for _, slow := range []time.Duration{290 * ms, 570 * ms, 700 * ms} {
			held := w.Hold(sim.From(leader), sim.To(victim.Node))
			call := victim.Acquire(sim.Shared("b"))
			w.Run(slow)
			held.Release()
			w.need("a read", call.AwaitGrant(time.Second))
		}
		w.Drop(sim.From(victim.Node), sim.To(leader))
		w.Drop(sim.From(leader), sim.To(victim.Node))
		w.Drop(sim.To(leader), sim.Is[*wire.Offers])
		if w.Run(2 * lease); !holder.Valid() {
			t.Errorf("with a lease of %v, the lock is lost", lease)
		}
	}
}

func TestSlowAnswersExcuseNoLeaderThatIsCutOff(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const limit = 2 * time.Second
	for _, rounds := range []int{1, 3} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		var clients []*sim.Node
		for i := range 5 {
			c := w.client(0)
			clients = append(clients, c.Node)
			w.work(c, sim.Shared(fmt.Sprint("own", i)), 20*ms)
		}
		w.Run(100 * ms)
		leader := w.Leader(0)
		for _, slow := range []time.Duration{280 * ms, 480 * ms, 800 * ms}[:rounds] {
			held := w.Hold(sim.From(leader), sim.To(clients...))
			w.Run(slow)
			held.Release()
			w.Run(ms)
		}
		w.need("the same leader", w.Leader(0) == leader)
		w.Drop(sim.From(clients...), sim.To(leader))
		w.Drop(sim.From(leader), sim.To(clients...))
		if !w.Until(limit, func() bool { return w.Leader(0) == w.otherThan(leader) }) {
			t.Errorf("after %d slow rounds, it is not replaced within %v", rounds, limit)
		}
	}
}
