package liar_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// orphan leaves a transfer that shard 0 has decided, for the witnesses to finish in shard 1 a second later.
func (w *world) orphan() {
	c := w.client(time.Second)
	call := c.Acquire(sim.Exclusive(w.record("orphan", 0)), sim.Exclusive(w.record("orphan", 1)))
	w.need("a grant", call.AwaitGrant(time.Second))
	w.Drop(sim.To(c.Node))
	call.Commit("x", "x")
	w.Run(20 * ms)
	c.Kill()
}

// between matches what passes from one group to the other, either way.
func between(some, others []*sim.Node) sim.Match {
	return func(p *sim.Packet) bool {
		return p.From != p.To && (sim.From(some...)(p) && sim.To(others...)(p) || sim.From(others...)(p) && sim.To(some...)(p))
	}
}

func TestWitnessesThatWereOutOfReachAccuseNobody(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, trouble := range map[string]func(w *world) (end func()){
		"a majority": func(w *world) func() { return w.Drop(between(w.Witnesses[1:], w.Servers())).Remove },
		"a majority that hangs": func(w *world) func() {
			w.Witnesses[1].Pause()
			w.Witnesses[2].Pause()
			return func() {
				w.Witnesses[1].Resume()
				w.Witnesses[2].Resume()
			}
		},
		"a majority that misses many bytes": func(w *world) func() {
			var held []*sim.Call
			for i := range 12 {
				held = append(held, w.client(time.Minute).Acquire(sim.Exclusive(w.record(fmt.Sprint("held", i), 0))))
			}
			w.Run(100 * ms)
			outage := w.Drop(between(w.Witnesses[1:], w.Servers()))
			for _, call := range held {
				call.Commit(strings.Repeat("x", 60<<10))
				w.Run(10 * ms)
			}
			return outage.Remove
		},
		"one, with a client": func(w *world) func() { return w.Isolate(w.Witnesses[0], w.Clients[0].Node).Remove },
		"one, whose link to the leader returns last": func(w *world) func() {
			w.Drop(sim.From(w.Clients[0].Node), sim.To(w.Servers()[1:]...))
			peers, leader := w.Drop(between(w.Witnesses[:1], w.Witnesses)), w.Drop(between(w.Witnesses[:1], w.Coordinators))
			return func() {
				peers.Remove()
				w.After(1200*ms, leader.Remove)
			}
		},
		"one that catches up slowly": func(w *world) func() {
			w.delay(100*ms, sim.To(w.Witnesses[0]), sim.Is[*wire.Fetched])
			return w.Drop(sim.To(w.Witnesses[0]), func(p *sim.Packet) bool { return p.Shard == 1 && !p.Abroad }).Remove
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Shards: 2, LogPerReply: 1 << 10})
			for range 2 {
				c := w.client(time.Minute)
				w.work(c, sim.Exclusive(w.record("own", 0)), 100*ms)
				w.work(c, sim.Exclusive(w.record("own", 1)), 100*ms)
			}
			w.orphan()
			w.Run(300 * ms)
			epoch, end := w.Certified(0).Epoch, trouble(w)
			w.Run(time.Second)
			w.Clients[0].Acquire(sim.Exclusive(w.record("late", 0)))
			w.Run(2 * time.Second)
			end()
			w.Run(2500 * ms)
			w.need("service", w.serves())
			if w.clears(); w.Certified(0).Epoch != epoch {
				t.Error("the epoch changed")
			}
		})
	}
}

// Batches queue on its link from the leader, while the clients' relays pass them. Its peers' news may pass too, or be late and then lost.
func TestAWitnessOnAThinLinkAccusesNobody(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, badNews := range []bool{false, true} {
		w := newWorld(t, sim.Config{})
		large, small, thin := w.client(0), w.client(0), w.Witnesses[2]
		w.Drop(sim.To(thin), sim.Is[*wire.Fetched])
		if thin.Bandwidth = 200_000; badNews {
			w.Drop(sim.From(w.Witnesses[0]), sim.To(thin), sim.Is[*wire.Status], func(p *sim.Packet) bool {
				w.After(w.Now()*4, func() { w.Deliver(p) })
				return true
			})
			w.After(1400*ms, func() { w.Drop(sim.From(w.Witnesses[1]), sim.To(thin), sim.Is[*wire.Status]) })
		}
		for i := range 40 {
			call := large.Acquire(sim.Exclusive(fmt.Sprint("large", i)))
			w.need("a grant", call.AwaitGrant(20*ms))
			call.Commit(strings.Repeat("x", 20_000))
			small.Acquire(sim.Exclusive(fmt.Sprint("small", i)))
			w.Run(30 * ms)
		}
		w.Run(4 * time.Second)
		w.clears()
	}
}

// A whole pipeline of batches is certified seconds late. Then the witnesses hold the next for a write that has just missed it.
func TestAPausedMajorityDoesNotMakeTheLeaderSitOnOffers(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.busy(4)
	w.delay(10*ms, sim.To(w.Coordinators...))
	w.Run(300 * ms)
	epoch := w.Certified(0).Epoch
	for i := range 400 {
		w.After(time.Duration(i)*20*ms, func() { w.Clients[i%4].Acquire(sim.Exclusive(fmt.Sprint(i))) })
	}
	w.Witnesses[1].Pause()
	w.Witnesses[2].Pause()
	w.Run(7 * time.Second)
	w.Witnesses[1].Resume()
	w.Witnesses[2].Resume()
	w.Run(2 * time.Second)
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
}

func TestAnOutageExcusesACensorOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader := w.Leader(0)
	w.cheat(leader, "censor-writer")
	w.client(0).Acquire(sim.Exclusive("censored"))
	outage := w.Drop(between(w.Witnesses, w.Witnesses))
	w.Run(1500 * ms)
	outage.Remove()
	if w.Run(900 * ms); w.recorded(leader, evidence.WithheldFrame) {
		t.Error("the outage counts against the leader")
	}
	w.need("the record and another leader", w.within(300*ms, func() bool { return w.recorded(leader, evidence.WithheldFrame) && w.Leader(0) != leader }))
}

// It falls silent again and again, for just less than would end its epoch.
func TestALeadersOwnSilenceExcusesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader := w.Leader(0)
	w.otherThan(leader).Kill() // with a standby, much less would end it
	w.cheat(leader, "censor-writer")
	w.client(0).Acquire(sim.Exclusive("censored"))
	began := w.Now()
	w.Drop(sim.From(leader), func(*sim.Packet) bool { return (w.Now()-began)%(550*ms) > 120*ms })
	w.need("the record", w.within(1500*ms, func() bool { return w.recorded(leader, evidence.WithheldFrame) }))
}
