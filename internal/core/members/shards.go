package members

import (
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/election"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps the shards in step (rules 14, 22 and 25). The first proposes its order to the others, and stops once they are ready.
// Shards speak only within a site. Any two majorities share one, and the first shard's witnesses tell one another what they have heard.

// others is what a witness of the first shard knows of the rest.
type others struct {
	announceAt, gap time.Duration
	reports         [cluster.MaxShards]report
}

// report says until when each word of a shard counts. None takes another back, since a removed site could send that too.
type report struct{ hasOrder, prepared, stuck time.Duration }

// WaitsFor is what the first shard says while another is not ready.
func WaitsFor(shard uint16) string { return fmt.Sprintf("shard %d is not ready", shard) }

func (c *Core) fromAbroad(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Order:
		if c.cfg.Shard != 0 {
			c.receiveOrder(m)
		}
	case *wire.Readiness:
		c.receiveReport(m)
	default:
		c.pass(from, m)
	}
	// While the shards have different files, a site's counterpart may have no seat.
	if _, parcel := m.(*wire.Carried); parcel && c.learner != nil {
		for n, w := range c.roster.Witnesses {
			if w.Key != c.key && c.lists(c.file, w.Key) {
				c.env.Send(core.Witness(n), m)
			}
		}
	}
}

// announce gives the first shard's hand-overs and its order to the site's witnesses of the other shards. It returns when to do so again.
func (c *Core) announce() time.Duration {
	o, now := &c.others, c.env.Now()
	proposes := c.witness != nil && c.order() != nil
	if c.cfg.Shard != 0 || len(c.record.handOvers) == 0 && !proposes {
		return now + time.Hour
	}
	if now < o.announceAt {
		return o.announceAt
	}
	if o.gap = min(max(2*o.gap, gossipEvery), slowestDecision); proposes {
		o.gap = min(o.gap, election.UpFor)
	}
	o.announceAt = now + o.gap
	for shard := uint16(1); int(shard) < len(c.roster.Counterparts); shard++ {
		if now < o.reports[shard].hasOrder {
			continue
		}
		if len(c.record.handOvers) > 0 {
			c.env.Send(core.Counterpart(shard), &wire.Order{Decided: c.record.handOvers})
		}
		// An order that this shard forgot would still displace a lower one there.
		if proposes && c.record.saved() {
			c.env.Send(core.Counterpart(shard), &c.order().Order)
		}
	}
	return o.announceAt
}

// report tells the first shard whether this one could take up its order.
func (c *Core) report(m wire.Readiness) {
	if c.cfg.Shard == 0 || !c.isWitness() || c.order() == nil || len(c.roster.Counterparts) == 0 {
		return
	}
	switch able := c.lacks() == ""; {
	case !c.hearsMajority(c.file):
	case m.Decided && !able:
		m.Stuck = 1 << c.cfg.Shard
	case !m.Decided && able && c.witness != nil:
		m.Prepared = 1 << c.cfg.Shard
	}
	c.env.Send(core.Counterpart(0), &m)
}

func (c *Core) receiveReport(m *wire.Readiness) {
	if c.cfg.Shard != 0 || int(m.Shard) >= len(c.file.Shards) {
		return
	}
	r, until := &c.others.reports[m.Shard], c.env.Now()+election.UpFor
	switch {
	case m.Stuck != 0:
		r.stuck = until
	case c.order() == nil || m.Order != c.orderID():
	case m.Prepared != 0:
		r.hasOrder, r.prepared = until, until
	default:
		r.hasOrder = until
	}
}

// reported returns, as bits, the shards that have lately told this node that they are ready, and that they are stuck.
func (c *Core) reported() (prepared, stuck uint64) {
	for shard, r := range c.others.reports[:len(c.file.Shards)] {
		if c.env.Now() < r.prepared {
			prepared |= 1 << shard
		}
		if c.env.Now() < r.stuck {
			stuck |= 1 << shard
		}
	}
	return prepared, stuck
}

// relays reports whether a witness that has left must speak, since a stuck shard may know nobody else in this one.
func (c *Core) relays() bool {
	if c.learner == nil {
		return false
	}
	_, stuck := c.reported()
	return stuck != 0
}

// awaitedShard names a shard for which the first must wait, if any. One that cannot finish an earlier
// change is not waited for, since a further order may be its only way out.
func (c *Core) awaitedShard() string {
	if c.cfg.Shard != 0 || c.order().withdraws {
		return ""
	}
	prepared, stuck := c.reported()
	for _, w := range c.roster.Witnesses {
		if p := c.hears(w.Key); p != nil {
			if stuck |= p.Stuck; p.Order == c.orderID() {
				prepared |= p.Prepared
			}
		}
	}
	for shard := uint16(1); int(shard) < len(c.file.Shards); shard++ {
		if (prepared|stuck)>>shard&1 == 0 {
			return WaitsFor(shard)
		}
	}
	return ""
}
