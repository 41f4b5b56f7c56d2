package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestRollingRestartsNeitherStretchNorCutADeadHoldersLease(t *testing.T) {
	t.Parallel()
	const lease = 20 * time.Second
	w := start(t, sim.Config{})
	holder := w.AddClient(cluster.Worker, lease)
	asked := w.Now()
	if !holder.Acquire(sim.Exclusive("a")).AwaitGrant(time.Second) {
		t.Fatal("no grant")
	}
	holder.Kill()
	heir := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
	for n := 0; !heir.AwaitGrant(2*time.Second) && w.Now()-asked < 2*lease; n++ {
		w.Witnesses[n%len(w.Witnesses)].Restart()
	}
	if took := w.Now() - asked; took < lease || took > lease+2*time.Second {
		t.Errorf("the lock was held for %v", took)
	}
}
