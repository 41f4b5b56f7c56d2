package liar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader has a majority of the witnesses, and the clients have another. They share only one.
func TestClientsAreServedByWitnessesThatTheLeaderDoesWithout(t *testing.T) {
	t.Parallel()
	for _, witnesses := range []int{3, 5} {
		for _, slow := range []bool{false, true} {
			for _, all := range []bool{false, true} {
				t.Run(fmt.Sprint(witnesses, " slow ", slow, " all ", all), func(t *testing.T) {
					t.Parallel()
					if !servesApart(newWorld(t, sim.Config{Witnesses: witnesses}), slow, all, func(*world) {}) {
						t.Error("no answer in 3 s")
					}
				})
			}
		}
	}
}

// Another writer reaches only the witness that is cut off from the leader, which then holds its countersignatures for that write.
func TestALoneOfferStarvesNoClientThatNeedsItsWitness(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 3})
	lone := w.client(0)
	w.need("a first write", lone.Acquire(sim.Exclusive("first")).AwaitGrant(time.Second))
	w.need("an answer", servesApart(w, false, false, func(w *world) {
		w.Drop(sim.From(lone.Node), sim.To(w.Leader(0), w.Witnesses[0], w.Witnesses[1]))
		lone.Acquire(sim.Exclusive("lone"))
		w.Run(10 * ms)
	}))
}

// servesApart cuts the leader's links to f witnesses, or only slows them. One client or all lose the leader and f others.
func servesApart(w *world, slow, all bool, meanwhile func(*world)) bool {
	for i := range 3 {
		w.work(w.client(0), sim.Exclusive(fmt.Sprint("own", i)), 20*ms)
	}
	c := w.Clients[0].Another()
	w.Run(100 * ms)
	cut := func(a *sim.Node, others ...*sim.Node) {
		w.Drop(sim.From(a), sim.To(others...))
		w.Drop(sim.From(others...), sim.To(a))
	}
	leader, f := w.Leader(0), len(w.Witnesses)/2
	if slow {
		w.delay(100*ms, sim.From(leader), sim.To(w.Witnesses[f+1:]...))
	} else {
		cut(leader, w.Witnesses[f+1:]...)
	}
	for _, other := range w.Clients {
		if all || other == c {
			cut(other.Node, leader)
			cut(other.Node, w.Witnesses[:f]...)
		}
	}
	meanwhile(w)
	return c.Acquire(sim.Exclusive("a")).AwaitGrant(3 * time.Second)
}

// One witness is cut off from the leader for 3 s, and a write reaches only that witness. Its socket fills, as if the link were merely thin.
func TestAWitnessWhoseLinkReturnsBlamesNobody(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{100, wire.MaxRequest} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 3})
			leader, apart := w.Leader(0), w.Witnesses[2]
			w.work(w.client(0), sim.Exclusive("own"), 20*ms)
			w.Run(100 * ms)
			leader.Bandwidth = 1000
			apart.Send(0, leader, &wire.Response{JSON: make([]byte, 2500)})
			leader.Bandwidth = 100 << 20
			w.After(3*time.Second, w.Drop(sim.From(leader, apart), sim.To(leader, apart)).Remove)
			stamped := w.rawWrite(bytes, apart)
			w.Run(2900 * ms)
			w.need("its stamp, by way of the peers", stamped())
			w.Run(time.Second)
			w.clears()
		})
	}
}
