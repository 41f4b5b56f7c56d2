package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestBatchesLeaveOutTheBundlesOfAGatewayEvenIfItsRelaysAreALittleLate(t *testing.T) {
	w := startCarried(t, 1)
	w.Drop(sim.From(w.Gateways...), sim.To(w.Witnesses...), func(p *sim.Packet) bool {
		w.After(3*time.Millisecond, func() { w.Deliver(p) })
		return true
	})
	value, sent := strings.Repeat("x", 30_000), 0
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Proposed](p) || sim.Is[*wire.Copies](p) {
			sent += p.Size()
		}
	})
	if put(t, w.worker, "long", value); sent > len(value) {
		t.Errorf("the leader has sent %d bytes of proposals", sent)
	}
}

func TestWitnessesThatAGatewayCannotReachGetWholeBatches(t *testing.T) {
	w := startCarried(t, 1)
	w.Drop(sim.From(w.Gateways...), sim.Is[*wire.Relay])
	w.writeWithin(50*time.Millisecond, 3*time.Second)
}
