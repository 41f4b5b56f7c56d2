package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A node that only an order lists has a number beyond those of the witness's file.
func TestANewcomersSecondFetchWaitsForItsFirst(t *testing.T) {
	w := start(t, sim.Config{})
	n, newcomer := w.Witnesses[0], core.Peer{Role: cluster.Coordinator, N: len(w.Coordinators)}
	order := w.Change(func(f *cluster.File) {
		f.Coordinators = append(slices.Clone(f.Coordinators), w.Node(cluster.Coordinator, newcomer.N))
	})
	added := w.Prepare(order)[0]
	for _, other := range append(w.Witnesses[1:], added) {
		other.Pause() // so that the order stays one
	}
	n.HandIn(order.File, func(err error) { t.Fatal(err) })
	w.Run(50 * time.Millisecond)
	replies := 0
	w.Tap(func(p *sim.Packet) {
		if _, is := p.Message.(*wire.Fetched); is && p.To == added {
			replies++
		}
	})
	n.Do(0, func() {
		n.Core(0).Receive(newcomer, &wire.Fetch{From: 1})
		n.Core(0).Receive(newcomer, &wire.Fetch{From: 2})
	})
	if w.Run(50 * time.Millisecond); replies != 2 {
		t.Errorf("%d replies, want 2", replies)
	}
}
