package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The session expires with the first renewal still to be sent, so that goes to a new session.
func TestTheLastOfTwoRenewalsInAnOutageCounts(t *testing.T) {
	for gateways := range 2 {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			for range gateways {
				w.AddGateway()
			}
			c := expiring(w, 4*time.Second)
			stillCommits(t, heldBy(t, c, ownRecord))
			onEach(w.Servers(), (*sim.Node).Pause)
			c.Get(ownRecord)
			w.Run(9 * time.Second)
			c.Renew(ownFor(w, cluster.Worker, time.Hour).WithSerial(cluster.Serial{Issued: 1, Chosen: 1}))
			w.Run(4 * time.Second)
			c.Renew(ownFor(w, cluster.Worker, time.Hour, "new/").WithSerial(cluster.Serial{Issued: 2, Chosen: 2}))
			call := c.Acquire(sim.Exclusive("new/1"))
			w.Run(time.Second)
			onEach(w.Servers(), (*sim.Node).Resume)
			if !call.AwaitGrant(10 * time.Second) {
				t.Fatalf("a call within the last certificate gets %v", call.Err)
			}
			stillCommits(t, call)
		})
	}
}
