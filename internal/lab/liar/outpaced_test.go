package liar_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader has 2 s for a MiB, and the failover takes the rest.
func TestALeaderGainsNoTimeByReadingMoreSlowlyThanAStandby(t *testing.T) {
	t.Parallel()
	for name, cheat := range map[string]func(w *world, leader *sim.Node){
		"it reads slowly": func(_ *world, leader *sim.Node) { leader.Bandwidth = 150_000 },
		"it is silent too": func(w *world, leader *sim.Node) {
			leader.Bandwidth = 120_000
			w.After(300*ms, func() { w.Drop(sim.From(leader), sim.IsBatch) })
		},
		"it asks again and again": func(w *world, leader *sim.Node) {
			leader.Bandwidth = 10 << 20
			w.Drop(sim.To(leader), sim.Is[*wire.Copies])
			w.Tap(func(p *sim.Packet) {
				if m, ok := p.Message.(*wire.Copies); ok && p.To == leader {
					w.After(10*ms, func() { leader.Send(0, p.From, &wire.FetchFrame{Digest: m.Frames[0].Digest()}) })
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 5})
			writer, leader := w.client(0), w.Leader(0)
			w.Run(300 * ms)
			cheat(w, leader)
			began, stamped := w.Now(), w.largeWrite(w.Witnesses...)
			w.Run(30 * ms)
			w.need("a grant", writer.Acquire(sim.Exclusive("a")).AwaitGrant(15*time.Second))
			if stall := w.Now() - began; stall > 2100*ms {
				t.Errorf("a small write waits for %v", stall)
			}
			w.need("the large one's stamp, and a record", w.within(time.Second, stamped) && w.recorded(leader, evidence.WithheldFrame))
		})
	}
}

func TestAStandbyOnAThinLinkSeldomFetchesALargeFrame(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	w.Run(300 * ms)
	leader, copies := w.Leader(0), 0
	for _, n := range w.Coordinators {
		n.Bandwidth = 400_000
	}
	w.Tap(func(p *sim.Packet) {
		if p.To == w.otherThan(leader) && sim.Is[*wire.Copies](p) {
			copies++
		}
	})
	for range 3 {
		w.need("a stamp", w.within(10*time.Second, w.largeWrite(w.Witnesses...)))
	}
	if w.clears(); copies != 1 || w.Leader(0) != leader {
		t.Errorf("it has fetched %d, and %s leads", copies, w.Leader(0))
	}
}
