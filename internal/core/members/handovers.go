package members

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file makes hand-overs, takes them from others, and announces each new one (rules 5 and 16).

// stop is the batch after which the present set begins, or zero in the first.
func (c *Core) stop() wire.Position {
	if h := c.record.handOvers.last(); h != nil {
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
	if o := c.orderOf(h.ViewChanges); o != nil {
		h.File = o.text()
		_ = c.takeHandOver(h) // it is the witness's own
	}
}

// orderOf returns the order that a stop names, or nil.
func (c *Core) orderOf(stop []wire.ViewChange) *order {
	digest, _ := wire.StopFor(stop)
	if i := slices.IndexFunc(c.record.orders, func(o order) bool { return o.id.Digest == digest }); i >= 0 {
		return &c.record.orders[i]
	}
	return nil
}

// receiveHandOver takes the hand-over that ends the present set, from anybody. Checks run in the core's turn, so after a
// false one a link must wait. It is not closed, since an honest client passes on unchecked what a witness has sent it.
func (c *Core) receiveHandOver(from core.Peer, h *wire.HandOver) {
	now := c.env.Now()
	if now < c.unheeded[from] || c.takeHandOver(h) == nil {
		return
	}
	maps.DeleteFunc(c.unheeded, func(_ core.Peer, until time.Duration) bool { return until <= now })
	c.unheeded[from] = now + unheededFor
}

// takeHandOver ignores one that ends another set.
func (c *Core) takeHandOver(h *wire.HandOver) error {
	if h.Header.Epoch.Set() != c.file.Set() {
		return nil
	}
	next, err := verify.HandOver(c.file, c.cfg.Shard, h)
	if err != nil {
		return err
	}
	if err := next.CheckRules(); err != nil {
		c.env.Fail(err)
		return nil
	}
	c.env.Log().Info("the shard is handed over", "version", next.Version, "batch", h.Header.Index)
	left := c.file
	c.file, c.established, c.crossing.leaving = next, false, true
	c.gossipAt, c.chase, c.others, c.question = 0, chase{}, others{}, question{}
	c.record.handOvers = c.record.handOvers.with(h)
	// In the first shard every order named the file that has gone (rule 13). Another may have a later decision already.
	c.record.orders = slices.DeleteFunc(slices.Clone(c.record.orders), func(o order) bool { return !o.decided() || o.file.Version <= next.Version })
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
	return nil
}

// sortedClients has a fixed order, so that a simulated run can be repeated.
func (c *Core) sortedClients() []core.Peer {
	return slices.SortedFunc(maps.Keys(c.clients), func(a, b core.Peer) int { return cmp.Compare(a.N, b.N) })
}
