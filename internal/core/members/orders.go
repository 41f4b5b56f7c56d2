package members

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes orders in (rules 1, 13 and 14).

// order returns the highest order, or nil.
func (c *Core) order() *order {
	if n := len(c.record.orders); n > 0 {
		return &c.record.orders[n-1]
	}
	return nil
}

// Ordered returns the file of the highest order, or nil. It must be called in the core's turn.
func (c *Core) Ordered() *cluster.File {
	if o := c.order(); o != nil {
		return o.file
	}
	return nil
}

// OrderVersion is zero if there is no order. It must be called in the core's turn.
func (c *Core) OrderVersion() uint32 { return c.orderID().Version }

func (c *Core) orderID() wire.OrderID {
	if o := c.order(); o != nil {
		return o.id
	}
	return wire.OrderID{}
}

// takesPart reports whether the present file or the order lists a node.
func (c *Core) takesPart(key sig.PublicKey) bool {
	return c.lists(c.file, key) || c.lists(c.Ordered(), key)
}

// HandIn takes an order from an operator, in the core's turn. Handing one in twice changes nothing.
func (c *Core) HandIn(text []byte) error {
	f, err := cluster.Parse(text)
	switch {
	case err != nil:
		return err
	case c.cfg.Shard != 0 || !c.isWitness():
		return errors.New("only the first shard's witnesses take orders")
	case f.Set() != 0 && f.Digest() == c.file.Digest(), c.Ordered() != nil && f.Digest() == c.Ordered().Digest():
		return nil
	case !c.seated():
		return errors.New(core.NotServing + c.Trouble())
	}
	if err := c.mayFollow(f); err != nil {
		return err
	}
	if f.Version <= c.OrderVersion() {
		return fmt.Errorf("another order, of version %d, has been handed in, and only a higher version can replace it", c.OrderVersion())
	}
	if err := c.couldWork(f); err != nil {
		return err
	}
	c.addOrder(newOrder(wire.Order{File: text}, f))
	return nil
}

// mayFollow refuses an order that does not replace the file in force, or whose rules this node could not run.
func (c *Core) mayFollow(f *cluster.File) error { return cmp.Or(f.Succeeds(c.file), f.CheckRules()) }

// couldWork refuses an order for which the set would never stop, even once its newcomers are ready.
func (c *Core) couldWork(f *cluster.File) error {
	next, present, able := &f.Shards[c.cfg.Shard], &c.file.Shards[c.cfg.Shard], 0
	var unable []string
	for _, w := range next.Witnesses {
		switch n := present.Witness(w.Key); {
		case moves(f, w):
			unable = append(unable, w.Name+" moves")
		case n >= 0 && !c.witness.Hears(n):
			unable = append(unable, w.Name+" does not answer")
		default:
			able++
		}
	}
	if able < next.Quorum() {
		return fmt.Errorf("the change would leave no working majority: %d of its %d witnesses must be new, or answer and keep their address, but %s",
			next.Quorum(), len(next.Witnesses), strings.Join(unable, ", "))
	}
	if !slices.ContainsFunc(f.Coordinators, func(n cluster.Node) bool { return !c.replica.Ledger.Revoked(n.Key) }) {
		return errors.New("the change would leave only coordinators whose keys are revoked")
	}
	return nil
}

// receiveOrder takes an order from another node.
func (c *Core) receiveOrder(m *wire.Order) {
	if c.cfg.Shard != 0 && len(m.Decided) > 0 {
		if f := c.decided(m.Decided); f != nil {
			c.addOrder(newOrder(wire.Order{Decided: m.Decided}, f))
		}
	} else if o := c.order(); o == nil || !o.decided() && !bytes.Equal(o.File, m.File) {
		if f, err := cluster.Parse(m.File); err == nil && c.mayFollow(f) == nil {
			c.addOrder(newOrder(wire.Order{File: m.File}, f))
		}
	}
}

// decided returns the file to which the first shard's hand-overs lead, or nil if that is no news or they are false.
func (c *Core) decided(handOvers chain) *cluster.File {
	first := handOvers.endOf(c.file.Set())
	if first < 0 || c.order().decided() && handOvers.last().Header.Epoch.Set() < c.OrderVersion() {
		return nil
	}
	f := c.file
	newest, err := cluster.Parse(handOvers.last().File)
	for i := first; i < len(handOvers) && err == nil; i++ {
		var h *wire.HandOver
		if h, err = handOvers.whole(i, newest); err == nil {
			f, err = verify.HandOver(f, 0, h)
		}
	}
	if err != nil {
		return nil
	}
	return f
}

func (c *Core) addOrder(o order) {
	last := c.order()
	if !o.replaces(c.orderID(), last.decided()) {
		return
	}
	if o.id == c.orderID() {
		o.taken = last.taken
	} else {
		o.taken, c.others = c.env.Now(), others{}
		c.env.Log().Info("took an order", "version", o.file.Version)
	}
	if o.decided() && !last.decided() {
		c.record.orders = nil
	}
	c.record.orders = append(c.record.orders, o)
	c.saveRecord()
	c.meet(o.file)
	c.shareDecision()
	c.gossipAt = 0
	if c.isWitness() {
		c.eachPeer(func(to core.Peer, key sig.PublicKey) {
			if c.takesPart(key) {
				c.env.Send(to, &o.Order)
			}
		})
	}
}

// shareDecision gives the running core the file that the first shard has reached, so that it can check that shard's outcomes.
func (c *Core) shareDecision() {
	switch f := c.Ordered(); {
	case !c.order().decided():
	case c.witness != nil:
		if c.witness.Newest = f; c.mostHaveDecision() {
			c.witness.Common = f
		}
	case c.coordinator != nil:
		c.coordinator.Newest = f
	}
}

// noteDecision is given the hand-overs that came with a peer's order.
func (c *Core) noteDecision(from core.Peer, handOvers chain) {
	if o := c.order(); o.decided() && len(handOvers) > 0 && handOvers.last().Header.Epoch == chain(o.Decided).last().Header.Epoch {
		c.peer(from).decided = o.id
		c.shareDecision()
	}
}

// mostHaveDecision reports whether f+1 witnesses, of which this is one, have said that they know what the first shard has decided.
func (c *Core) mostHaveDecision() bool {
	shard, have := &c.file.Shards[c.cfg.Shard], 1
	for _, w := range shard.Witnesses {
		if p := c.peers[w.Key]; p != nil && w.Key != c.key && p.decided == c.orderID() {
			have++
		}
	}
	return have >= shard.Quorum()
}
