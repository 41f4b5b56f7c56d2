package sim

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Keys enrols a reader, two workers and a gateway for a cheating coordinator, and has one of the workers revoked.
func (w *World) Keys() liar.Keys {
	const first = 1 << 20 // beyond the clients' keys
	keys := liar.Keys{Reader: w.Client(cluster.Reader, first), Worker: w.Client(cluster.Worker, first+1), Revoked: w.Client(cluster.Worker, first+2)}
	keys.Gateway = w.Client(cluster.Gateway, first)
	operator, order := w.AddClient(cluster.Operator, time.Second), w.File.Revoke(w.Owner, keys.Revoked.Credential.Key)
	for shard := range uint16(w.Shards) {
		operator.Submit(shard, wire.RevokeOp(0, w.File, order))
	}
	return keys
}

// lie replaces a coordinator, for the rest of the faults, with one that keeps changing its cheat.
// Half the time those are the harmless ones, which get further, since they do not cost it the lead.
func (r *run) lie() {
	r.lieWith(pick(r, liar.Cheats, slices.DeleteFunc(slices.Clone(liar.Cheats), func(c *liar.Cheat) bool { return !c.Harmless() })))
}

func (r *run) lieWith(cheats []*liar.Cheat) {
	n := r.Leader(0)
	if n == nil || r.faults.cheat != nil {
		return
	}
	r.faults.cheat = n
	orders := liar.Orders{Keys: r.Keys()}
	orders.Worker = pick(r, orders.Worker, r.someClient().Member)
	var change func()
	change = func() {
		orders.Cheat = pick(r, cheats...)
		if !r.faults.healed {
			r.After(r.between(50*time.Millisecond, time.Second), change)
		}
	}
	change()
	plan := &liar.Plan{Orders: func() liar.Orders { return orders }, Lied: func() {
		r.logf("lie: %s", orders.Cheat.Name)
		r.counts["lies"]++
		if orders.Cheat.Harmless() {
			r.counts[orders.Cheat.Name]++
		}
	}}
	n.Load = plan.Load
	n.Kill()
	r.start(n)
	// The witnesses would not turn back to it by themselves.
	for _, other := range r.Coordinators {
		if other != n {
			r.down(other, (*Node).Kill)
		}
	}
	r.faults.undo = append(r.faults.undo, func() {
		n.Kill()
		n.Load = nil
	})
}

// Corrupt restarts a gateway as one that follows a plan.
func (n *Node) Corrupt(plan *liar.Plan) {
	n.Load = func(cfg replica.Config) (func(core.Env) core.Core, error) {
		return func(env core.Env) core.Core {
			return plan.Gateway(env, session.Config{Member: cfg.Member, Shard: cfg.Shard})
		}, nil
	}
	n.Restart()
}

const gatewayLies = "gateway lies"

// corrupt lasts for the rest of the faults. Half the time the leader lies too.
func (r *run) corrupt(n *Node) {
	if r.oneIn(2) {
		r.lie()
	}
	n.Corrupt(&liar.Plan{Orders: func() liar.Orders { return liar.Orders{Cheat: liar.GatewayLies} }})
	r.faults.undo = append(r.faults.undo, func() {
		n.Kill()
		n.Load = nil
		n.Start()
	})
}
