package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A's disk is from before two changes. C has heard it in the second set, but not in the third, where only A and B have a write.
func TestARefutedWordIsNotUsedAtTheNextCrossing(t *testing.T) {
	w, client := written(t, sim.Config{})
	a, b, c := w.Witnesses[0], w.Witnesses[1], w.Witnesses[2]
	old := a.Backup()
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 2)))
	w.Run(time.Second)

	untold := w.Drop(sim.To(c), handsOver)
	third := begin(t, w, w.ChangeWitnesses(0, 1, 2))
	w.Until(soon, func() bool { return w.Fixture == third })
	commit(t, hold(t, client, "kept"), "after")
	client.Kill()
	for _, n := range append([]*sim.Node{a, b}, w.Coordinators...) {
		n.Kill()
	}
	a.Crash()
	a.Restore(old)
	a.Load = func(cfg replica.Config) (func(core.Env) core.Core, error) { // with its own Load, a node may stop
		c, err := members.Load(members.Config{Config: cfg, Vouched: true})
		return c.Start, err
	}
	a.Start()
	if w.Run(time.Second); a.Failure == nil || !strings.Contains(a.Failure.Error(), "old copy") {
		t.Errorf("the witness should stop once C has refuted the word: %v", a.Failure)
	}

	untold.Remove()
	for _, n := range w.Coordinators {
		n.Start()
	}
	if w.Until(10*time.Second, func() bool { return a.Witness(0) != nil && good(a) }) {
		t.Error("a disk that is known to be old counts as current")
	}
	w.Run(5 * time.Second)
	a.Load = nil
	a.Start()
	b.Start()
	expectValue(t, w.AddClient(cluster.Worker, 0), "kept", "after")
}
