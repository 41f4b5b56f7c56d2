package members

import (
	"cmp"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says where each message goes. A witness or a coordinator hears only its own file's nodes, and nothing of a later set.

// Receive implements core.Core.
func (c *Core) Receive(from core.Peer, m wire.Message) {
	switch from.Role {
	case cluster.Witness, cluster.Coordinator:
		c.fromServer(from, m)
	case core.Abroad:
		c.fromAbroad(from, m)
	default:
		c.fromClient(from, m)
	}
}

// pass gives a message to the running core. While that is being replaced, the message is lost, as on a link.
func (c *Core) pass(from core.Peer, m wire.Message) {
	if !c.crossing.leaving && c.knows(from) {
		c.running.Receive(from, m)
	}
}

// knows reports whether the running core has a place for a peer.
func (c *Core) knows(p core.Peer) bool {
	switch f := c.replica.File; {
	case c.learner != nil:
	case p.Role == cluster.Witness:
		return p.N < len(f.Shards[c.cfg.Shard].Witnesses)
	case p.Role == cluster.Coordinator:
		return c.isWitness() && p.N < len(f.Coordinators)
	}
	return true
}

func (c *Core) fromServer(from core.Peer, m wire.Message) {
	var epoch wire.Epoch
	switch m := m.(type) {
	case *wire.HandOver:
		c.receiveHandOver(from, m)
		return
	case *wire.Readiness:
		c.receiveReadiness(from, m)
		return
	case *wire.Order:
		// A new coordinator has the order in its profile, and it is not for a provider or a removed site to hand that in.
		// A decision proves itself.
		if node, _ := c.roster.Node(from); from.Role == cluster.Witness && (c.takesPart(node.Key) || len(m.File) == 0) {
			c.receiveOrder(m)
			c.noteDecision(from, m.Decided)
		}
		return
	case *wire.Carried:
		if m.Parcel.To != c.cfg.Shard && c.learner != nil && int(m.Parcel.To) < len(c.roster.Counterparts) { // see copyParcel
			c.env.Send(core.Counterpart(m.Parcel.To), m)
			return
		}
		if c.isWitness() && from.Role == cluster.Witness && !c.knows(from) {
			from = core.Peer{Role: core.Abroad} // a learner has passed it on
		}
	case *wire.Fetch, *wire.FetchChunk:
		c.lend(from, m)
		return
	case *wire.Custody, *wire.Evidence, *wire.Portion, *wire.FetchPortion:
		c.passEvidence(from, m)
		return
	case *wire.Query:
		if m.Topic == topicAdmits {
			c.answerAdmission(from, m)
			return
		}
	case *wire.Response:
		c.serveAdmitted(from, m)
	case *wire.Status:
		if m.Promise.Set() != c.file.Set() {
			// It is told without being asked, since one that has missed its own move hears nothing else.
			p := c.peer(from)
			p.Set, p.unanswered, p.owed = m.Promise.Set(), true, true
			return
		}
	case *wire.Offer:
		if !c.knows(from) {
			c.peer(from).owed = true
		}
	case *wire.Proposed:
		epoch = m.Proposal.Epoch
	case *wire.Abridged:
		epoch = m.Proposal.Epoch
	case *wire.Completion:
		epoch = m.Header.Epoch
	case *wire.Echo:
		epoch = m.Epoch
	}
	if epoch.Set() <= c.file.Set() {
		c.pass(from, m)
	}
}

// lend lets the nodes of the file and of the order copy the shard. One that was removed gets nothing.
func (c *Core) lend(to core.Peer, m wire.Message) {
	node, _ := c.roster.Node(to)
	switch {
	case !c.isWitness() || !c.takesPart(node.Key):
	case c.crossing.leaving:
		c.peer(to).request = m // its sender would ask again only after a time-out, and the new set may be waiting for it
	case c.witness != nil && c.knows(to):
		c.running.Receive(to, m)
	case c.replica.Ledger.Revoked(node.Key):
	case c.witness != nil:
		c.witness.Lend(to, m)
	default:
		c.learner.Lend(to, m)
	}
}

// allows refuses what a client's rights rule out. An expiry does not go by the log's time alone, since that stops in an outage.
func (c *Core) allows(from core.Peer, rights cluster.Rights, m wire.Message) bool {
	today := max(c.env.Wall(), c.replica.Ledger.Today())
	if c.witness != nil {
		today = c.witness.Today()
	}
	err := cmp.Or(access.Check(rights, m, today), access.CheckReplaced(from.Rights, rights, m))
	if err != nil {
		c.env.Send(from, access.Refusal(err))
	}
	return err == nil
}

func (c *Core) fromClient(from core.Peer, m wire.Message) {
	certified := from.Rights
	if rights := c.replica.Ledger.Rights(from.Key, certified); !rights.IsZero() {
		if !c.allows(from, rights, m) {
			return
		} else if access.KeepsToPrefixes(m) {
			from.Rights = rights
		}
	}
	switch m := m.(type) {
	case *wire.Hello:
		c.clients[from] = *m
		c.tell(from, m.Set)
	case *wire.Relay:
		// A link that began with a Relay has had no hand-over, and a node that has left sends no Lead that would show the later set.
		if m.Overdue && c.hasLeft() {
			if _, greeted := c.clients[from]; !greeted {
				c.tell(from, m.Set)
			}
		}
	case *wire.FetchHandOver:
		if !c.tell(from, m.Set) {
			c.env.Send(from, &wire.NoHandOver{Set: c.file.Set()})
		}
		return
	case *wire.HandOver:
		before := c.file
		if c.receiveHandOver(from, m); c.file != before {
			c.askClient()
		}
		return
	case *wire.Plea:
		c.receivePlea(from, m)
		return
	case *wire.Query:
		if c.answer(from, m) {
			return
		}
	case *wire.Fetch, *wire.FetchChunk, *wire.FetchSigned, *wire.FetchVoucher, *wire.FetchTimes, *wire.FetchChanges:
		if c.hasLeft() && c.learner.Has(m) {
			c.askAdmission(from, certified, m)
			return
		}
		if !c.seated() {
			c.env.Send(from, &wire.Response{Problem: core.NotServing + c.Trouble()})
			return
		}
	case *wire.Frame:
		// The screen may have passed it under the last file, and stamping it would then convict this coordinator.
		if m.Start != nil && c.crossing.fewerIssuers && c.coordinator != nil && !c.coordinator.Screen([]wire.Frame{*m})[0] {
			return
		}
	}
	c.pass(from, m)
}

// Disconnected implements core.Core.
func (c *Core) Disconnected(p core.Peer) {
	c.forget(p)
	if !c.crossing.leaving && c.knows(p) {
		c.running.Disconnected(p)
	}
}

func (c *Core) forget(client core.Peer) {
	delete(c.clients, client)
	delete(c.callers, client)
}

// screening is the Core of a coordinator.
type screening struct{ *Core }

// Sated implements core.Sater.
func (s screening) Sated() bool { return s.coordinator != nil && s.coordinator.Sated() }

// Screen implements core.Screener.
func (s screening) Screen(frames []wire.Frame) []bool {
	return verify.OuterFrames(s.screenBy.Load(), s.cfg.Shard, frames)
}
