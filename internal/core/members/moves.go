package members

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file has a witness try the addresses that an order changes (rule 24). Its links keep to the old ones until the crossing.

// moves reports whether an order gives one of its nodes a new address.
// The moves of files that a shard has skipped do not count, since together they could bar every order there.
func moves(order *cluster.File, n cluster.Node) bool {
	was, stays := order.Previous.Node(n.Key)
	return stays && was.Address != n.Address
}

// Untried lists the shard's running nodes that the order moves, and that the witness has yet to
// reach at their new addresses. It must be called in the core's turn.
func (c *Core) Untried() []cluster.Node {
	o := c.order()
	if o == nil || o.decided() || c.witness == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(o.file.Shards[c.cfg.Shard].Witnesses, o.file.Coordinators), func(n cluster.Node) bool {
		return n.Key != c.key && c.hears(n.Key) == nil || !moves(o.file, n) || slices.Contains(o.reached, n)
	})
}

// Reached is told that a node has proved its key at its address. It must be called in the core's turn.
func (c *Core) Reached(n cluster.Node) {
	if o := c.order(); o != nil {
		o.reached = append(o.reached, n)
	}
}
