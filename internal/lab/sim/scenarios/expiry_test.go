package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This is TestMassExpiry of e2e, where a test cannot say how long its own process will be kept from running.
// The heir has the default lease, and is paused for half of it: as it asks, before the expiry, or as the grants come.
func TestAStarvedHeirOfAMassExpiryKeepsItsLock(t *testing.T) {
	lengthy.Test(t)
	const lease, clients, each = 5 * time.Second, 10, 300
	for _, pauseAt := range []time.Duration{time.Millisecond, 2500 * time.Millisecond, 4500 * time.Millisecond} {
		t.Run(pauseAt.String(), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			heir := w.AddClient(cluster.Worker, lease)
			kept := hold(t, heir, "kept")
			var doomed []*sim.Node
			var holders, heirs []*sim.Call
			for range clients {
				c := w.AddClient(cluster.Worker, lease)
				doomed = append(doomed, c.Node)
				for range each {
					holders = append(holders, c.Acquire(sim.Exclusive(fmt.Sprint(len(holders)))))
				}
			}
			for i, call := range holders {
				if !call.Granted && !call.AwaitGrant(time.Second) {
					t.Fatal("a free record was not granted")
				}
				heirs = append(heirs, heir.Acquire(sim.Exclusive(fmt.Sprint(i))))
			}
			for _, n := range w.Servers() {
				n.Slow = 50 * time.Millisecond
			}
			w.Isolate(doomed...)
			w.After(pauseAt, heir.Pause)
			w.After(pauseAt+lease/2, heir.Resume)
			for i, call := range heirs {
				if !call.Granted && !call.AwaitGrant(2*lease) || holders[i].Valid() {
					t.Fatalf("record %d: granted %v, and its holder is valid: %v", i, call.Granted, holders[i].Valid())
				}
			}
			commit(t, kept, "1")
		})
	}
}
