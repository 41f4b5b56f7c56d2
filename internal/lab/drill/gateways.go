package drill

import (
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// gatewayGap is the longest that a call should wait because its gateway has died or hangs.
const gatewayGap = time.Second

// busiestGateway returns the one that carries most clients.
func (r *run) busiestGateway() *node {
	busiest, most := r.gateways[0], 0
	for i, g := range inspect.Gateways(r.ctx, r.operator, r.cluster.GatewayAddresses()) {
		if g.Workers > most {
			busiest, most = r.gateways[i], g.Workers
		}
	}
	if most == 0 {
		r.problem(errors.New("no client uses a gateway"))
	}
	return busiest
}

// failGateways harms gateways, and then the nodes behind them, while a holder and its waiters stay in place.
func failGateways(r *run) {
	fail := func(name string, harm func(*run, *node), victims ...*node) {
		r.eachClientsPhase(name, gatewayGap, func() {
			for _, n := range victims {
				harm(r, n)
			}
			r.sleep(faultLength / 2)
			r.recover()
			r.sleep(faultLength / 2)
		})
	}
	r.queueThrough(func() {
		fail("a gateway is killed", (*run).kill, r.busiestGateway())
		fail("a gateway hangs", (*run).pause, r.busiestGateway())
		fail("the leader is killed", (*run).kill, r.leader())
		fail("a witness restarts", (*run).stop, r.pickWitnesses(1)...)
		fail("every gateway is killed", (*run).kill, r.gateways...)
	})
}

// eachClientsPhase is phase, with the gap of the client that waits longest. The others' grants would hide it.
func (r *run) eachClientsPhase(name string, target time.Duration, play func()) {
	if r.phase(name, target, play); !r.failed() {
		r.phases[len(r.phases)-1].clients = r.load.Clients()
	}
}
