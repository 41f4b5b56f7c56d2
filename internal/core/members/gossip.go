package members

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/changelog"
	"github.com/lockledger/lockledger/internal/core/election"
	"github.com/lockledger/lockledger/internal/core/learner"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Nodes exchange Readiness while there is an order, or one of them has no seat.
// Whoever shows by it that it lacks a hand-over or the order is sent that. At other times nothing is sent.

// peer is what the node knows of another.
type peer struct {
	wire.Readiness // the last heard
	heard          time.Duration
	unanswered     bool         // it has been heard since the last gossip
	owed           bool         // it needs to hear this node, even if that has no reason of its own to speak
	decided        wire.OrderID // the last that it has shown to have with the first shard's hand-over
	request        wire.Message // for the next core
}

func (c *Core) peer(p core.Peer) *peer {
	node, _ := c.roster.Node(p)
	if c.peers[node.Key] == nil {
		c.peers[node.Key] = new(peer)
	}
	return c.peers[node.Key]
}

// hears returns what a node of the same set has lately said, or nil.
func (c *Core) hears(key sig.PublicKey) *peer {
	if p := c.peers[key]; p != nil && p.heard != 0 && c.env.Now()-p.heard < election.UpFor && p.Set == c.file.Set() {
		return p
	}
	return nil
}

// eachPeer visits all the other servers that the node knows of.
func (c *Core) eachPeer(visit func(core.Peer, sig.PublicKey)) {
	for n, node := range c.roster.Witnesses {
		if node.Key != c.key {
			visit(core.Witness(n), node.Key)
		}
	}
	for n, node := range c.roster.Coordinators {
		if node.Key != c.key {
			visit(core.Coordinator(n), node.Key)
		}
	}
}

func (c *Core) receiveReadiness(from core.Peer, m *wire.Readiness) {
	node, _ := c.roster.Node(from)
	p, member := c.peer(from), c.lists(c.file, node.Key)
	p.Readiness, p.heard, p.unanswered = *m, c.env.Now(), true
	p.owed = p.owed || m.Set != c.file.Set() || m.Order.Outranks(c.orderID()) || !m.Seated && (member || !m.Established) ||
		from.Role == cluster.Coordinator && !m.Established && c.isWitness() && c.Established()
	if m.Established && m.Set == c.file.Set() && member && from.Role == cluster.Witness {
		c.established = true
	}
	if m.Decided {
		p.decided = m.Order
		c.shareDecision()
	}
}

// Established reports whether the present set has certified a batch. It must be called in the core's turn.
func (c *Core) Established() bool {
	return c.established || c.replica.Ledger.Settled().Epoch.Set() == c.file.Set()
}

// seated reports whether the node takes part in the present set.
func (c *Core) seated() bool { return c.learner == nil && !c.crossing.leaving }

// retired reports whether the shard has gone on without the node, which has no part in a later file either.
func (c *Core) retired() bool {
	return !c.takesPart(c.key) && c.cfg.Member.File.Set() <= c.file.Set() && c.Established()
}

// uninformed reports whether the node must ask if its set has certified a batch. A spare coordinator follows no log that would show it.
func (c *Core) uninformed() bool {
	return !c.Established() && c.coordinator != nil && c.coordinator.Status().Spare
}

// gossip returns when to speak again.
func (c *Core) gossip() time.Duration {
	speaks := (c.Ordered() != nil || !c.seated() || c.uninformed() || c.lag.shards != 0 || c.ahead != c.cfg.Member.File && c.ahead.Set() > c.file.Set()) && !c.retired() || c.relays()
	now := c.env.Now()
	if now >= c.gossipAt && (speaks || len(c.peers) > 0) {
		c.gossipAt = now + gossipEvery
		c.followTips()
		c.watchDisk()
		own := c.readiness()
		c.report(own)
		c.eachPeer(func(to core.Peer, key sig.PublicKey) {
			p := c.peer(to)
			if p.unanswered {
				c.fillIn(to, key, p)
			}
			if p.owed || speaks && c.concerns(key) && (c.isWitness() || to.Role == cluster.Witness) {
				m := own
				m.Answer = p.Ask
				if c.hears(key) == nil {
					m.Boot = 0 // so a nonce shows that the link works both ways
				}
				c.env.Send(to, &m)
			}
			p.unanswered, p.owed = false, false
		})
	}
	if !speaks {
		return now + time.Hour // a peer that waits for an answer repeats itself, which brings a turn
	}
	return c.gossipAt
}

// concerns reports whether this node speaks to another unasked. One that knows of a later
// file asks all that it knows, since it cannot tell which set the shard is in.
func (c *Core) concerns(key sig.PublicKey) bool {
	return c.takesPart(key) || !c.Established() || c.ahead.Set() > max(c.file.Set(), c.OrderVersion())
}

// fillIn sends a peer the next hand-over, the order or the word of a reader that it lacks.
func (c *Core) fillIn(to core.Peer, key sig.PublicKey, p *peer) {
	c.tell(to, p.Set)
	if c.isWitness() && p.Set == c.file.Set() && c.order().replaces(p.Order, p.Decided) && c.takesPart(key) {
		c.env.Send(to, &c.order().Order)
	}
	if changes, ok := c.replica.Recorder.(*changelog.Log); ok && changes.Wanted() && to.Role == cluster.Witness && !p.Seated && c.takesPart(key) {
		c.env.Send(to, &wire.FetchChanges{}) // so that it saves the changes while it waits for its seat
	}
}

// sources lists the witnesses from which a learner may copy. Those of the last set count only until the present one works.
func (c *Core) sources() (sources []learner.Source) {
	if !c.takesPart(c.key) {
		return nil
	}
	for n, node := range c.roster.Witnesses {
		if p := c.hears(node.Key); p != nil && (c.lists(c.file, node.Key) || c.lists(c.Working(), node.Key)) {
			sources = append(sources, learner.Source{Peer: core.Witness(n), Tip: p.Tip})
		}
	}
	return sources
}
