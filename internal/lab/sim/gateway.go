package sim

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/gateway"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// GatewaySeeds can be added to the first seed of any kind of run. Its clients then
// go through gateways, which are killed, paused and cut off.
const GatewaySeeds = FullSeeds / 4

// AddGateway starts a gateway. A client uses those that the World has when the client starts.
func (w *World) AddGateway() *Node {
	index := len(w.Gateways)
	n := w.newNode(cluster.NodeName(cluster.Gateway, index), w.Client(cluster.Gateway, index), index)
	w.Gateways = append(w.Gateways, n)
	n.Start()
	return n
}

// Gateway is Core for an honest gateway.
func (n *Node) Gateway(shard uint16) *gateway.Gateway {
	g, _ := n.Core(shard).(*gateway.Gateway)
	return g
}

// Reply answers a client's packet in the name of its receiver.
func (w *World) Reply(to *Packet, m wire.Message) { to.link.server.Send(to.link.peer(), m) }

func (n *Node) isGateway() bool { return n.role() == cluster.Gateway }

// startGateway gives a Load no store.
func (n *Node) startGateway() {
	var starts []func(core.Env) core.Core
	for shard := range uint16(n.w.Shards) {
		start := func(env core.Env) core.Core { return gateway.New(env, session.Config{Member: n.Member, Shard: shard}) }
		if n.Load != nil {
			var err error
			if start, err = n.Load(replica.Config{Member: n.Member, Shard: shard}); err != nil {
				n.fail(err, false)
				return
			}
		}
		starts = append(starts, start)
	}
	n.run(starts)
}

var gatewayFaults = []fault{
	{"gateway killed", func(r *run, n *Node) { n.Kill(); r.lasts(n.Start) }},
	{"gateway loses power", func(r *run, n *Node) { n.Crash(); r.lasts(n.Start) }},
	{"gateway pauses", (*run).pause},
	{gatewayLies, (*run).corrupt},
	{"gateway slow", (*run).slow},
	{"gateway cut off", func(r *run, n *Node) { r.lasts(r.Isolate(n).Remove) }},
	{"gateway cut one way", (*run).cutOneWay},
	{"gateway's links break", (*run).breakLinks},
	{"gateways cut from coordinators", func(r *run, _ *Node) { r.stop(From(r.Coordinators...), To(r.Gateways...)) }},
	{"all gateways killed", func(r *run, _ *Node) {
		for _, n := range r.Gateways {
			n.Kill()
			r.lasts(n.Start)
		}
	}},
}

// startGateways comes before the load, whose clients must find them.
func (r *run) startGateways() {
	if r.Seed%(2*GatewaySeeds) < GatewaySeeds {
		return
	}
	for range pick(r, 1, 2, 2, 3, 4) {
		r.skew(r.AddGateway())
	}
	kinds := append(slices.DeleteFunc(slices.Clone(gatewayFaults), func(fault) bool { return r.oneIn(2) }), pick(r, gatewayFaults...))
	gap := r.millis(500, 1500, 4000)
	var next func()
	next = func() {
		r.After(r.between(gap/4, gap), func() {
			if r.strike(pick(r, kinds...), pick(r, r.Gateways...)); !r.faults.healed {
				next()
			}
		})
	}
	next()
}

// finishGateways demands that each is ready again. Clients go direct if none is, so their answers do not show that.
func (r *run) finishGateways() {
	for _, n := range r.Gateways {
		for shard := range uint16(r.Shards) {
			r.demand(n.Name+" to be ready", r.Until(recoverWithin, func() bool { return n.Gateway(shard).Status().Problem == "" }))
		}
	}
}
