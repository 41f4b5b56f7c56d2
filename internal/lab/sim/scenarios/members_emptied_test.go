package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// loseLog has a witness set its logs aside at its next start. It keeps its hand-overs and orders.
func loseLog(n *sim.Node) {
	n.Crash()
	for shard := range uint16(2) {
		files, _ := n.Disk(shard).Mount().List()
		for _, f := range files {
			if strings.HasPrefix(f.Name, "log-") {
				n.Disk(shard).Flip(f.Name, 8*20)
			}
		}
	}
}

// A majority of a changed set loses its logs, and the others lack the last write. The emptied witnesses start as learners, as newcomers do.
// The order that they then hear of is one that waits or, in a later shard, the very change that brought them in.
func TestEmptiedWitnessesDoNotPassForNewcomers(t *testing.T) {
	lengthy.Test(t)
	for i, tc := range []struct {
		set, left, emptied, away, waiting []int
		empty                             func(*sim.Node)
	}{
		{[]int{0, 1, 3}, []int{2}, []int{0, 3}, []int{1}, []int{0, 3, 5}, loseLog},
		{[]int{0, 3, 4}, []int{1, 2}, []int{3, 4}, []int{0}, []int{3, 4, 5}, loseLog},
		{[]int{0, 1, 2, 3, 4}, nil, []int{0, 1, 3}, []int{2, 4}, nil, (*sim.Node).Wipe},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w, c := written(t, sim.Config{Shards: 2})
			do := func(numbers []int, act func(*sim.Node)) {
				for _, n := range numbers {
					act(w.Server(cluster.Witness, n))
				}
			}
			takesEffect(t, w, begin(t, w, w.ChangeWitnesses(tc.set...)))
			do(tc.left, (*sim.Node).Crash)
			if tc.waiting != nil {
				order := w.ChangeWitnesses(tc.waiting...)
				w.Isolate(w.Prepare(order)...)
				handIn(t, w.Server(cluster.Witness, 0), order)
			}
			w.Run(time.Second)
			do(tc.away, (*sim.Node).Crash)
			commit(t, hold(t, c, "kept"), "acknowledged")
			do(tc.emptied, tc.empty)
			w.Run(100 * time.Millisecond)
			before := []cluster.Epoch{w.Certified(0).Epoch, w.Certified(1).Epoch}

			late := w.Drop(sim.Is[*wire.HandOver], func(p *sim.Packet) bool { return p.Shard == 1 })
			w.Coordinators[0].Restart()
			w.Coordinators[1].Wipe()
			w.Coordinators[1].Start()
			do(tc.emptied, (*sim.Node).Start)
			w.Run(3 * time.Second)
			late.Remove()
			do(tc.away, (*sim.Node).Start)
			w.Run(10 * time.Second)
			for shard := range uint16(2) {
				if now := w.Certified(shard).Epoch; now != before[shard] {
					t.Errorf("shard %d has gone from epoch %v to %v", shard, before[shard], now)
				}
				do(tc.emptied, func(n *sim.Node) {
					if seated := n.Witness(shard); seated == nil || !seated.Status().Emptied {
						t.Errorf("%s does not say that its disk was emptied in shard %d", n, shard)
					}
				})
			}
		})
	}
}
