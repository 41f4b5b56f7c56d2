package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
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
