package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAHolderOutlastsAHandOverThatStalls(t *testing.T) {
	w, c := written(t, sim.Config{})
	held := hold(t, c, "held")
	stall := w.Hold(func(p *sim.Packet) bool { return sim.Is[*wire.StopSigned](p) || sim.Is[*wire.HandOver](p) })
	order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	if !w.Until(soon, func() bool { return len(stall.Held) > 0 }) || !held.Valid() {
		t.Fatal("the holder has not reached the stop with its lock")
	}
	w.Run(10 * time.Second)
	stall.Release()
	takesEffect(t, w, order)
	knownbug.Shows(t, "slow-change-costs-locks", held.Lost, "a holder that reaches every witness loses its lock")
}

func TestAMajorityServesThoughAMemberRestartsAtTheStop(t *testing.T) {
	for name, restarts := range map[string]bool{"with the restart": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			w, _ := written(t, sim.Config{})
			member, absent := w.Witnesses[0], w.Witnesses[1]
			order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
			if w.Until(soon, func() bool { return w.Fixture == order }); restarts {
				member.Restart()
			}
			absent.Kill()
			call := w.AddClient(cluster.Worker, 0).Acquire(sim.Shared("kept"))
			if served := call.AwaitGrant(10 * time.Second); restarts {
				knownbug.Shows(t, "restart-in-a-change-needs-all", !served, "two of three witnesses are up, and grant nothing")
			} else if !served {
				t.Error("two of three witnesses grant nothing")
			}
			absent.Start()
			takesEffect(t, w, order)
		})
	}
}

func TestAChangeThatLacksACoordinatorSaysSo(t *testing.T) {
	w, _ := written(t, sim.Config{})
	for _, c := range w.Coordinators {
		c.Kill()
	}
	begin(t, w, w.ChangeWitnesses(0, 1, 3))
	w.Run(2 * time.Second)
	if why := w.Witnesses[0].Members(0).Status().Waits; why != "none of the order's coordinators answers" {
		t.Errorf("it waits because %q", why)
	}
}
