package sim_test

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

// holders adds clients that each hold a lock. They rank the gateways at random.
func (w *carried) holders(n int, lease time.Duration) (calls []*sim.Call) {
	for range n {
		call := w.AddClient(cluster.Worker, lease).Acquire(sim.Exclusive(fmt.Sprint("own", len(w.Clients))))
		if calls = append(calls, call); !call.AwaitGrant(2 * time.Second) {
			w.t.Fatalf("no grant: %v", call.Err)
		}
	}
	return calls
}

func (w *carried) keep(calls []*sim.Call, d time.Duration) {
	w.t.Helper()
	w.Run(d)
	if lost := slices.DeleteFunc(slices.Clone(calls), (*sim.Call).Valid); len(lost) > 0 {
		w.t.Fatalf("%d of %d holders have lost their locks", len(lost), len(calls))
	}
}

func fromWorker(p *sim.Packet) bool { return p.From.Member.Credential.Role == cluster.Worker }

func TestAHolderKeepsItsLockWhileAnyRouteToTheWitnessesWorks(t *testing.T) {
	lengthy.Test(t)
	outage := func(w *carried) {
		each(w.Coordinators, (*sim.Node).Kill)
		w.Run(6 * time.Second)
	}
	for name, c := range map[string]struct {
		direct bool
		fail   func(*carried)
	}{
		"all lose power":    {true, func(w *carried) { each(w.Gateways, (*sim.Node).Crash) }},
		"all are cut off":   {true, func(w *carried) { w.Drop(sim.From(w.Gateways...), sim.To(w.Servers()...)) }},
		"three are cut off": {false, func(w *carried) { w.Drop(sim.From(w.Gateways[1:]...), sim.To(w.Servers()...)) }},
		"three hear no node in an outage": {false, func(w *carried) {
			outage(w)
			w.Drop(sim.From(w.Servers()...), sim.To(w.Gateways[1:]...))
		}},
		"three hang in an outage": {false, func(w *carried) { outage(w); each(w.Gateways[1:], (*sim.Node).Pause) }},
		"all hang in an outage":   {true, func(w *carried) { outage(w); each(w.Gateways, (*sim.Node).Pause) }},
		"all restart in an outage": {false, func(w *carried) {
			outage(w)
			each(w.Gateways, func(g *sim.Node) { g.Kill(); g.Start(); w.Run(time.Second) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCarried(t, 4)
			if !c.direct {
				w.Drop(fromWorker, sim.To(w.Servers()...))
			}
			calls := append(w.holders(3, 2*time.Second), w.holders(2, 0)...)
			c.fail(w)
			w.keep(calls, 7*time.Second)
		})
	}
}

func TestAHolderClosesTheLinksThatOnlyItsPleasNeeded(t *testing.T) {
	w := startCarried(t, 4)
	links := func() (n int) {
		each(w.Gateways, func(g *sim.Node) { n += g.Gateway(0).Status().Links })
		return n
	}
	each(w.Coordinators, (*sim.Node).Pause)
	lost := w.Drop(sim.Is[*wire.Plea], sim.From(w.carrier()))
	if w.Run(2 * time.Second); links() != 4 {
		t.Fatalf("it has turned to %d gateways", links())
	}
	lost.Remove()
	each(w.Coordinators, (*sim.Node).Resume)
	if w.write(5 * time.Second); links() != 2 {
		t.Errorf("it keeps links to %d gateways", links())
	}
}

// deny has a gateway answer greetings with an old certificate, and say of each frame that its session has ended.
func (w *carried) deny(g *sim.Node, old *wire.Welcome, why wire.Answer) {
	w.Drop(fromWorker, sim.To(g), func(p *sim.Packet) bool {
		switch m := p.Message.(type) {
		case *wire.Hello:
			w.Reply(p, old)
		case *wire.Frame:
			w.Reply(p, &wire.Skipped{Session: m.Session, Frame: m.Number, Why: why})
		default:
			return false
		}
		return true
	})
}

func TestARevokedGatewayEndsNoSessionAndIsGivenNoRequest(t *testing.T) {
	lengthy.Test(t)
	for _, why := range []wire.Answer{wire.NotOpen, wire.Denied, wire.Reused, wire.Overloaded} {
		t.Run(fmt.Sprint(why), func(t *testing.T) {
			w := startCarried(t, 3)
			revoked, old := w.carrier(), new(wire.Welcome)
			w.Tap(func(p *sim.Packet) {
				if m, ok := p.Message.(*wire.Welcome); ok && p.From == revoked && m.Header.Index > old.Header.Index {
					old = m
				}
			})
			calls := append(w.holders(2, 0), w.held)
			w.revoke(revoked)
			w.deny(revoked, old, why)
			w.keep(calls, 2*time.Second)
			w.Tap(func(p *sim.Packet) {
				if f, ok := p.Message.(*wire.Frame); ok && p.To == revoked && len(f.Ops) > 0 {
					t.Errorf("%s has given it a request", p.From)
				}
			})
			calls = append(calls, w.holders(4, 0)...)
			w.keep(calls, 5*time.Second)
			for _, g := range w.Gateways {
				if g != revoked {
					g.Kill()
					w.keep(calls, time.Second)
				}
			}
			if !w.worker.Acquire(sim.Exclusive("last")).AwaitGrant(15 * time.Second) {
				t.Error("it keeps a worker from going direct")
			}
			w.keep(calls, 0)
		})
	}
}
