package sim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A frame that left just as a delivery came would miss its callers' answers, and those would wait for the next.
func TestABusyClientsFrameWaitsForTheCallersThatADeliveryWakes(t *testing.T) {
	t.Parallel()
	const us = time.Microsecond
	w := start(t, sim.Config{Witnesses: 5, Work: 800 * us})
	c, random := regular(t, w, 0), rand.New(rand.NewPCG(1, 1))
	var unsent []time.Duration
	var released, late int
	w.Tap(func(p *sim.Packet) {
		if !sim.From(c.Node)(p) || !sim.Is[*wire.Frame](p) {
			return
		}
		for _, since := range unsent {
			if released++; w.Now()-since > 400*us {
				late++
			}
		}
		unsent = nil
	})
	for i := range 2000 {
		call := c.Acquire(sim.Shared(fmt.Sprint(i)))
		call.Changed = func() {
			if !call.Ended {
				w.After(time.Duration(100+random.IntN(150))*us, func() {
					call.Release()
					unsent = append(unsent, w.Now())
				})
			}
		}
		w.Run(150 * us)
	}
	if released < 1900 || late > released/20 {
		t.Errorf("%d of %d releases have missed the frame that followed their delivery", late, released)
	}
}
