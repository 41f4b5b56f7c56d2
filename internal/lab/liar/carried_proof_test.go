// The race detector makes these megabytes take fifteen times as long.

//go:build !race

package liar_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The larger lie does not fit a client's message.
func TestALieOfAnySizeConvictsThroughAGateway(t *testing.T) {
	t.Parallel()
	const each = wire.MaxRequest / wire.MaxValue
	for _, records := range []int{each, 9 * each} {
		w := newWorld(t, sim.Config{})
		for from, writer := 0, w.client(0); from < records; from += each {
			w.commit(w.hold(writer, claims(sim.Exclusive, from, each)...), slices.Repeat([]string{strings.Repeat("x", wire.MaxValue)}, each)...)
		}
		w.AddGateway()
		w.Run(100 * ms)
		c, leader := w.client(0), w.Leader(0)
		w.Drop(sim.From(c.Node), sim.To(w.Servers()...))
		w.hold(c, sim.Shared("small"))
		w.cheat(leader, "spoil-large-replies")
		c.Acquire(claims(sim.Shared, 0, records)...)
		w.need("the proof", w.within(2*time.Second, func() bool {
			return slices.ContainsFunc(w.held(w.Witnesses[0]), func(v *evidence.Verdict) bool { return v.Kind == evidence.KindProof })
		}))
	}
}
