package hold_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestOnlyAGatewayWhoseNextFrameWaitsIsStalled(t *testing.T) {
	const span = 2 * time.Second
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Worker} {
		w := newWitness(t)
		c := w.Open(100, w.Client(role, 0))
		expect := func(when string, want bool) {
			t.Helper()
			if got := w.rule.Stalled(core.Peer{Role: role, N: int(c.Short)}, span); got != (want && role == cluster.Gateway) {
				t.Errorf("%v, %s: stalled is %v", role, when, got)
			}
		}
		w.holds(0, c.Frame())
		second, third := c.Frame(), c.Frame()
		w.relay(c, third)
		w.holds(2 * hold.Patience)
		expect("behind a gap", false)
		w.relay(c, second)
		w.holds(hold.Patience)
		expect("for a second", false)
		w.holds(1)
		expect("for longer", true)
		w.holds(0, second, third)
		w.holds(span - 1)
		expect("soon after its stamp", true)
		w.holds(1)
		expect("long after it", false)
	}
}
