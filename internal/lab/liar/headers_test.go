package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// headersOnlyAfterFetches has a leader give all witnesses but the first each header only once they have fetched its batch from a peer.
func (w *world) headersOnlyAfterFetches(leader *sim.Node) {
	headers := w.Hold(sim.From(leader), sim.To(w.Witnesses[1:]...), sim.Is[*wire.Batch])
	w.every(ms, func() {
		headers.Held = slices.DeleteFunc(headers.Held, func(p *sim.Packet) bool {
			_, last := p.To.Witness(0).Store.Bounds()
			if last >= p.Header().Index {
				w.Deliver(p)
			}
			return last >= p.Header().Index
		})
	})
}

// One witness with the header is enough to store a batch, since all have echoed its proposal.
func TestKeepingHeadersFromMostWitnessesHidesNoCensoring(t *testing.T) {
	t.Parallel()
	for _, claim := range []wire.Claim{sim.Shared("censored"), sim.Exclusive("censored")} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(claim.Mode, ", late headers: ", late), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, sim.Config{Witnesses: 5})
				w.work(w.client(0), sim.Shared("other"), 10*ms)
				victim := w.client(0)
				w.need("a first grant", victim.Acquire(sim.Shared("first")).AwaitGrant(time.Second))
				leader := w.Leader(0)
				w.Drop(sim.From(victim.Node), sim.To(leader))
				w.Drop(sim.To(leader), sim.Is[*wire.Offers])
				if late {
					w.headersOnlyAfterFetches(leader)
				}
				began, call := w.Now(), victim.Acquire(claim)
				w.Until(20*time.Second, func() bool { return w.Certified(0).Epoch > 1 })
				records := 0
				for _, n := range w.Witnesses {
					if w.charged(n, leader, evidence.WithheldFrame) != nil {
						records++
					}
				}
				if took := w.Now() - began; took > 2*time.Second || !call.AwaitGrant(time.Second) {
					t.Errorf("the censor leads for %v, and %d witnesses hold a record", took, records)
				}
			})
		}
	}
}

// Audits and exhibits need a majority's times for each batch.
func TestKeepingHeadersFromMostWitnessesLeavesNoBatchWithoutItsTimes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	w.work(w.client(0), sim.Exclusive("a"), 10*ms)
	w.headersOnlyAfterFetches(w.Leader(0))
	w.need("service", w.serves())
	w.Run(100 * ms)
	index := w.Certified(0).Index - 1
	timed := slices.DeleteFunc(slices.Clone(w.Witnesses), func(n *sim.Node) bool {
		var b wire.Logged
		logged, err := n.Witness(0).Store.Read(index, 0)
		return err != nil || len(logged) == 0 || codec.Decode(logged[0], &b) != nil || b.Seen == 0
	})
	if len(timed) < 3 {
		t.Errorf("only %v can say when batch %d came", timed, index)
	}
}
