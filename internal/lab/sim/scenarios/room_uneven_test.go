package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestASmallerWitnessKeepsWithinItsRoom(t *testing.T) {
	w, c := written(t, sim.Config{})
	small := w.Witnesses[2]
	small.Capacity = 20_000
	for _, name := range strings.Split("abcdefgh", "") {
		call := hold(t, c, name)
		call.Commit(strings.Repeat("x", 10_000))
		w.Run(time.Second)
	}
	if data := small.Witness(0).Status().Fill.Data; data > 2*small.Capacity {
		t.Errorf("a witness holds %d bytes, with room for %d", data, small.Capacity)
	}
	small.Kill()
	w.Run(3 * time.Second)
	commit(t, hold(t, c, "without it"), "the shard grows again")
}

func TestLateWordOfAShortageFillsNoShard(t *testing.T) {
	w := newRoomy(t, 3)
	w.Weather = sim.Weather{Repeat: 1, Longest: 3 * time.Second}
	w.Witnesses[1].Capacity, w.Witnesses[2].Capacity = 1, 1
	w.Run(3 * time.Second)
	w.expectGrowth(session.ErrFull)
	w.Weather = sim.Weather{}
	w.Witnesses[1].Capacity, w.Witnesses[2].Capacity = 0, 0
	w.Run(time.Second)
	if w.Until(3*time.Second, w.Witnesses[0].Witness(0).Ledger.Full) {
		t.Error("the shard is full again, though every witness has room")
	}
}

// The limit on unread replies is scaled down, so that one value passes it.
func TestAWaiterKeepsItsOtherLocksWhenAValueGrows(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 100, Tickets: 100, Bytes: 1 << 20, Unread: 8 << 10, Silence: time.Hour}
	}
	w.Settle(soon)
	c, writer := w.AddClient(cluster.Worker, 0), hold(t, w.AddClient(cluster.Worker, 0), "grows")
	held := hold(t, c, "held")
	c.Acquire(sim.Shared("grows"))
	if w.Run(time.Second); !held.Valid() {
		t.Fatal("the lock is lost before the value grows")
	}
	commit(t, writer, strings.Repeat("x", 16<<10))
	w.Run(3 * time.Second)
	if !held.Valid() {
		t.Error("a client that reads all its replies loses its lock")
	}
}
