package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The renewal comes 3 s before the expiry, which is less than the lease that the holder outside it has been promised.
func TestALateRenewalWithFewerPrefixesKeepsTheLocksWithinThem(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, 3*time.Second, "old/"), 5*time.Second)
	within := heldBy(t, c, ownRecord)
	heldBy(t, c, "old/held")
	c.Renew(ownFor(w, cluster.Worker, time.Hour))
	w.Run(10 * time.Second)
	knownbug.Shows(t, "late-narrowing-costs-locks", !within.Valid(), "a lock within the new prefixes is lost at the old certificate's expiry")
}
