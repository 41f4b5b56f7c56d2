package scenarios

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func handIn(t *testing.T, n *sim.Node, order *cluster.Fixture) {
	n.HandIn(order.File, func(err error) { t.Errorf("%s refuses version %d: %v", n, order.File.Version, err) })
}

// takesEffect demands that every shard comes to work under the order, with all of its witnesses that are up.
func takesEffect(t *testing.T, w *sim.World, order *cluster.Fixture) {
	t.Helper()
	if !w.Until(soon, func() bool { return w.Fixture == order }) || !w.Settle(soon) {
		t.Fatalf("version %d has not taken effect", order.File.Version)
	}
}

func changeTo(t *testing.T, w *sim.World, order *cluster.Fixture) {
	t.Helper()
	w.Prepare(order)
	handIn(t, w.Witnesses[0], order)
	takesEffect(t, w, order)
}

func TestWitnessesChange(t *testing.T) {
	for _, to := range [][]int{{0, 1, 3}, {3, 4, 5}, {0, 1, 2, 3, 4}, {2, 1, 0}} {
		t.Run(fmt.Sprint(to), func(t *testing.T) {
			w := newWorld(t, sim.Config{Shards: 2})
			w.Settle(soon)
			changeTo(t, w, w.ChangeWitnesses(to...))
			changeTo(t, w, w.ChangeWitnesses(to[0], to[1], 6))
		})
	}
}
