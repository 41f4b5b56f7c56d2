package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has messages about a change from those who have no say in it.

func TestAWitnessProposesNothingInAnothersName(t *testing.T) {
	w, c := written(t, sim.Config{})
	body := &wire.Body{ViewChanges: make([]wire.ViewChange, 1)}
	w.Witnesses[0].Send(0, w.Witnesses[1], &wire.Proposed{
		Body: codec.Append(nil, body), Proposal: wire.Proposal{Rules: wire.Rules, Epoch: 9, Index: 1, Leader: sig.PublicKey{1}, Body: body.Hash()},
	})
	w.Run(time.Second)
	expectValue(t, c, "kept", "before")
}

func TestAnUnknownSetHidesNoLie(t *testing.T) {
	unknown := wire.Certificate{Epoch: cluster.FirstEpoch(9)}
	parcel := wire.Carried{Certificate: unknown}
	parcel.Headers = []wire.Header{{Rules: wire.Rules, Shard: 1, Epoch: unknown.Epoch, Root: parcel.Path.Root(parcel.Parcel.Leaf())}}
	for name, body := range map[string]*wire.Body{
		"in a certificate":        {Settles: &wire.Settlement{Certificate: unknown}},
		"in the settled batch":    {Settles: &wire.Settlement{Position: wire.Position{Epoch: unknown.Epoch}, Certificate: unknown}},
		"in an outcome alone":     {Carried: []wire.Carried{parcel}},
		"in an outcome beside it": {Settles: new(wire.Settlement), Carried: []wire.Carried{parcel}},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := written(t, sim.Config{})
			leader := w.Leader(0)
			leader.Kill()
			leader.Load = neverLoads
			tip := w.Witnesses[0].Witness(0).Ledger.Tip()
			signAndSend(w, leader, wire.Header{Rules: wire.Rules, Epoch: tip.Epoch, Index: tip.Index + 9, Leader: leader.Member.Credential.Key}, body)
			w.Run(time.Second)
			if cheats := w.Witnesses[0].Witness(0).Status().Cheats; body.Settles == nil {
				// A witness cannot tell this from a change that it has missed, so each records it and none convicts.
				signers := map[string]bool{}
				for _, v := range w.Witnesses[0].Witness(0).Evidence() {
					if e, ok := v.Exhibit.(*evidence.Delay); ok && v.Charge == evidence.UnknownSet && v.Coordinator == leader.Name && v.Epoch == tip.Epoch && e.Number == 9 {
						signers[v.Signers[0]] = true
					}
				}
				if len(signers) != len(w.Witnesses) || len(cheats) > 0 {
					t.Errorf("%v have recorded it, and %v are convicted", signers, cheats)
				}
			} else if !slices.Equal(cheats, []string{leader.Name}) {
				t.Errorf("there is evidence against %v", cheats)
			}
		})
	}
}

func TestARemovedSiteHandsInNoOrder(t *testing.T) {
	w, _ := written(t, sim.Config{})
	removed := w.Witnesses[2]
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	order := w.ChangeWitnesses(0, 1, 4)
	w.Isolate(w.Prepare(order)...)
	text, _ := order.File.Marshal()
	removed.Send(0, w.Witnesses[0], &wire.Order{File: text})
	if w.Run(time.Second); w.Witnesses[0].Members(0).OrderVersion() != 0 {
		t.Fatal("the witnesses have an order that no operator has submitted")
	}
}

func TestNobodyCopiesFromASiteThatAnEarlierChangeRemoved(t *testing.T) {
	w, _ := written(t, sim.Config{})
	removed := w.Witnesses[2]
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	order := begin(t, w, w.ChangeWitnesses(0, 1, 4))
	newcomer, set := w.Server(cluster.Witness, 4), order.File.Set()
	w.Tap(func(p *sim.Packet) {
		if p.To == removed && sim.Is[*wire.Fetch](p) {
			t.Errorf("%s asks it for the log", p.From)
		}
	})
	// After the stop, the newcomer hears only that site.
	others := w.Drop(sim.To(newcomer), func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Readiness)
		return ok && m.Set == set && (p.From != removed || !m.Seated)
	})
	for range 200 {
		removed.Send(0, newcomer, &wire.Readiness{Set: set, Seated: true, Tip: wire.Position{Epoch: cluster.FirstEpoch(set) + 1, Index: 1 << 20}})
		w.Run(5 * time.Millisecond)
	}
	others.Remove()
	takesEffect(t, w, order)
}
