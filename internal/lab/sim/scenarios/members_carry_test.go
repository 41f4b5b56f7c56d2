package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestChangesDoNotStartADeadHoldersLeaseAfresh(t *testing.T) {
	const lease = 12 * time.Second // which outlasts the respite that all get at the last change
	w := newWorld(t, sim.Config{})
	holder := w.AddClient(cluster.Worker, lease)
	hold(t, holder, "a")
	holder.Kill()
	died, waiter := w.Now(), w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
	for _, witnesses := range [][]int{{2, 1, 0}, {2, 1, 3}} {
		w.Run(2200 * time.Millisecond)
		changeTo(t, w, w.ChangeWitnesses(witnesses...))
	}
	if !waiter.AwaitGrant(2*lease) || w.Now()-died < lease || w.Now()-died > lease+time.Second {
		t.Errorf("the lock passes on after %v: %v", w.Now()-died, waiter.Err)
	}
}
