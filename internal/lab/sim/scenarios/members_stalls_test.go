package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func handsOver(p *sim.Packet) bool { return sim.Is[*wire.StopSigned](p) || sim.Is[*wire.HandOver](p) }

func TestAHolderOutlastsAHandOverThatStalls(t *testing.T) {
	lengthy.Test(t)
	for name, stalls := range map[string]func(*sim.World, *sim.Packet) bool{
		"at the stop":            func(_ *sim.World, p *sim.Packet) bool { return handsOver(p) },
		"before the first epoch": func(w *sim.World, p *sim.Packet) bool { return w.File.Set() != 0 && sim.Is[*wire.Proposed](p) },
	} {
		for _, to := range [][]int{{0, 1, 3}, {3, 4, 5}} {
			t.Run(fmt.Sprint(name, to), func(t *testing.T) {
				w, c := written(t, sim.Config{})
				held := hold(t, c, "held")
				stall := w.Hold(func(p *sim.Packet) bool { return stalls(w, p) })
				order := begin(t, w, w.ChangeWitnesses(to...))
				if !w.Until(soon, func() bool { return len(stall.Held) > 0 }) || !held.Valid() {
					t.Fatal("the holder has not reached the stop with its lock")
				}
				w.Run(10 * time.Second)
				stall.Release()
				if takesEffect(t, w, order); held.Lost {
					t.Fatal("a holder that reaches every witness has lost its lock")
				}
				commit(t, held, "kept")
			})
		}
	}
}

func TestAHolderOutlastsDisksThatStallInTheCrossing(t *testing.T) {
	w, c := written(t, sim.Config{})
	held, slow := hold(t, c, "held"), w.Witnesses[:2]
	order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	w.Until(soon, func() bool { return w.Fixture == order })
	slow[0].Slow, slow[1].Slow = 10*time.Second, 10*time.Second
	w.Run(100 * time.Millisecond)
	slow[0].Slow, slow[1].Slow = 0, 0
	w.Run(10 * time.Second)
	takesEffect(t, w, order)
	if held.Lost {
		t.Fatal("a holder that reaches every witness has lost its lock")
	}
	commit(t, held, "kept")
}

// No node but the first witness hears from another that the stop is certified.
func TestAHolderOutlastsAHandOverThatOnlyAMinorityHas(t *testing.T) {
	for gateways := range 2 {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			for range gateways {
				w.AddGateway()
			}
			c := w.AddClient(cluster.Worker, time.Second)
			held, first := hold(t, c, "held"), w.Witnesses[0]
			order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
			stall := w.Drop(handsOver, func(p *sim.Packet) bool {
				return p.To != first && !p.To.Member.Credential.Role.IsClient() && !p.From.Member.Credential.Role.IsClient()
			})
			if !w.Until(soon, func() bool { return c.Session(0).File().Set() != 0 }) || !held.Valid() {
				t.Fatal("the holder has not got the hand-over with its lock")
			}
			w.Run(10 * time.Second)
			stall.Remove()
			if takesEffect(t, w, order); held.Lost {
				t.Fatal("a holder that reaches every witness has lost its lock")
			}
			commit(t, held, "kept")
		})
	}
}

// Witnesses 0 and 1 and the holder never learn that the stall has ended, and the new set's last words to them are that it has not crossed.
func TestRespitesEndWhenAStalledHandOverGoesOn(t *testing.T) {
	w, c := written(t, sim.Config{})
	held, behind := hold(t, c, "held"), []*sim.Node{w.Witnesses[0], w.Witnesses[1], c.Node}
	stall := w.Drop(handsOver)
	begin(t, w, w.ChangeWitnesses(2, 3, 4))
	if w.Run(3 * time.Second); !held.Valid() {
		t.Fatal("the holder should live on respites")
	}
	w.Drop(sim.To(behind...), handsOver)
	w.Drop(sim.To(behind...), func(p *sim.Packet) bool { return !slices.Contains(behind, p.From) })
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return !slices.Contains(behind, p.To) })
	w.Run(50 * time.Millisecond)
	stall.Remove()
	late := w.Hold(sim.From(behind...), sim.Is[*wire.Respite])
	w.Run(time.Second)
	if hold(t, w.AddClient(cluster.Worker, 0), "held"); held.Valid() || len(late.Held) > 0 {
		t.Fatalf("the holder has had %d respites since the new set fell silent, and trusts its lock: %v", len(late.Held), held.Valid())
	}
}

func TestAChangeThatLacksACoordinatorSaysSo(t *testing.T) {
	w, _ := written(t, sim.Config{})
	for _, c := range w.Coordinators {
		c.Kill()
	}
	begin(t, w, w.ChangeWitnesses(0, 1, 3))
	w.Run(2 * time.Second)
	if why := w.Witnesses[0].Members(0).Status().Waits; why != "none of the order's coordinators answers" {
		t.Errorf("it waits because %q", why)
	}
}
