package members

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file makes hand-overs, takes them from others, and tells whoever cites an earlier set (rules 5, 8 and 16).

// lastHandOver returns the one that began the present set, or nil in the first.
func (c *Core) lastHandOver() *wire.HandOver {
	if n := len(c.record.handOvers); n > 0 {
		return &c.record.handOvers[n-1]
	}
	return nil
}

// stop is the batch after which the present set begins, or zero in the first.
func (c *Core) stop() wire.Position {
	if h := c.lastHandOver(); h != nil {
		return h.Header.Position(c.file.ID)
	}
	return wire.Position{}
}

// collectStop adds the order's text to a stop that the witness knows to be certified.
// A witness that never had that order leaves it to one of the majority that did.
func (c *Core) collectStop() {
	if c.witness == nil {
		return
	}
	h := c.witness.CertifiedStop()
	if h == nil {
		return
	}
	digest, _ := wire.StopFor(h.ViewChanges)
	if i := slices.IndexFunc(c.record.orders, func(o order) bool { return o.file.Digest() == digest }); i >= 0 {
		h.File = c.record.orders[i].text()
		c.receiveHandOver(h)
	}
}

// receiveHandOver takes the hand-over that ends the present set, from anybody.
func (c *Core) receiveHandOver(h *wire.HandOver) {
	if h.Header.Epoch.Set() != c.file.Set() {
		return
	}
	next, err := verify.HandOver(c.file, c.cfg.Shard, h)
	if err != nil {
		return
	}
	c.env.Log().Info("the shard is handed over", "version", next.Version, "batch", h.Header.Index)
	left := c.file
	c.file, c.established, c.crossing.leaving = next, false, true
	c.gossipAt, c.chase, c.decision = 0, chase{}, decision{}
	c.record.handOvers = append(c.record.handOvers, *h)
	// In the first shard every order named the file that has gone (rule 13). Another may have a later decision already.
	c.record.orders = slices.DeleteFunc(slices.Clone(c.record.orders), func(o order) bool { return c.cfg.Shard == 0 || o.file.Version <= next.Version })
	c.saveRecord()
	c.meet(next)
	c.eachPeer(func(to core.Peer, key sig.PublicKey) {
		if c.lists(left, key) || c.lists(next, key) {
			c.env.Send(to, h)
		}
	})
	for _, client := range c.sortedClients() {
		c.env.Send(client, h)
	}
}

// sortedClients has a fixed order, so that a simulated run can be repeated.
func (c *Core) sortedClients() []core.Peer {
	return slices.SortedFunc(maps.Keys(c.clients), func(a, b core.Peer) int { return cmp.Compare(a.N, b.N) })
}

// tell sends the hand-overs that lead from a set to the present one.
func (c *Core) tell(to core.Peer, set uint32) {
	for i := range c.record.handOvers {
		if h := &c.record.handOvers[i]; h.Header.Epoch.Set() >= set {
			c.env.Send(to, h)
		}
	}
}

// endOf answers a client's FetchHandOver.
func (c *Core) endOf(set uint32) wire.Message {
	if i := slices.IndexFunc(c.record.handOvers, func(h wire.HandOver) bool { return h.Header.Epoch.Set() == set }); i >= 0 {
		return &c.record.handOvers[i]
	}
	return &wire.NoHandOver{Set: c.file.Set()}
}
