package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Two grants to one session are due in one batch, and it has room for only one large value.
func TestAWaiterWithNoRoomKeepsItsPlace(t *testing.T) {
	passed := func(t *testing.T, size int) bool {
		w := newWorld(t, sim.Config{})
		w.File.Limits = func(uint16, uint64) cluster.Limits {
			return cluster.Limits{Sessions: 100, Tickets: 100, Bytes: 1 << 20, Unread: 32 << 10, Silence: time.Hour}
		}
		w.Settle(soon)
		holder := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"), sim.Exclusive("b"))
		if !holder.AwaitGrant(soon) {
			t.Fatal("the holder has no grant")
		}
		writer := w.AddClient(cluster.Worker, 0)
		writer.Acquire(sim.Exclusive("a"))
		write := writer.Acquire(sim.Exclusive("b"))
		w.Run(time.Second)
		read := w.AddClient(cluster.Worker, 0).Acquire(sim.Shared("b"))
		w.Run(time.Second)
		holder.Commit(strings.Repeat("x", size), strings.Repeat("x", size))
		if w.Run(time.Second); read.Valid() == write.Valid() {
			t.Fatalf("with values of %d bytes, both or neither have the lock", size)
		}
		return read.Valid()
	}
	t.Run("small", func(t *testing.T) {
		if passed(t, 10) {
			t.Error("a read passes a write that has room")
		}
	})
	t.Run("large", func(t *testing.T) {
		if passed(t, 20<<10) {
			t.Error("a later read is granted ahead of a waiting write")
		}
	})
}
