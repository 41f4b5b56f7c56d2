package members

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/desk"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps holders' locks through a hand-over that stalls (rule 11). A witness that has the stop
// asks the next set, and sends the respites that it has withheld once a majority of that has not crossed.

type question struct {
	number uint64
	send   func() // the respites that waited when it was drawn, or nil
}

// receivePlea answers for a listed process that is on its way to its seat, since its disk may stall.
// It keeps no note: the key has signed no notice in the new set, and a witness begins by waiting out any respite.
func (c *Core) receivePlea(from core.Peer, m *wire.Plea) {
	if c.order() != nil || c.clients[from].Set > c.file.Set() { // a holder that has the hand-over counts no respite of this set
		c.env.Send(from, &wire.FetchHandOver{Set: c.file.Set()})
	}
	if !c.awaitsSeat() {
		c.pass(from, m)
		return
	}
	member := c.member()
	c.replica.WhenIdle(func() {
		if start, ok := desk.Pleader(member, c.replica.Ledger, m); ok {
			desk.Seal(member, start, &m.Respite)
			c.env.Send(from, &m.Respite)
		}
	})
}

// awaitsSeat reports whether the last stop lists this process, which has yet to be a witness after it.
func (c *Core) awaitsSeat() bool {
	h := c.record.handOvers.last()
	return h != nil && c.crossing.entered < c.file.Set() && c.isWitness() && c.hasSeatIn(c.file) &&
		listsBoot(h.ViewChanges, c.file.Shards[c.cfg.Shard].Witness(c.key), c.boot)
}

func (c *Core) askNextSet() {
	q := &c.question
	if c.witness == nil {
		return
	}
	if q.send != nil {
		if !c.nextSetWaits() {
			return
		}
		q.send()
	}
	if q.send = c.witness.Withheld(); q.send != nil {
		q.number = c.env.Rand() | 1
	}
}

// nextSetWaits counts only the processes that the stop lists, since any other may have crossed and forgotten it.
func (c *Core) nextSetWaits() bool {
	stop := c.witness.OwnStop()
	o := c.orderOf(stop)
	if o == nil {
		return false
	}
	next, waiting := &o.file.Shards[c.cfg.Shard], 0
	for n, w := range next.Witnesses {
		p := c.hears(w.Key)
		if w.Key == c.key && listsBoot(stop, n, c.boot) || p != nil && p.Answer == c.question.number && listsBoot(stop, n, p.Boot) {
			waiting++
		}
	}
	return waiting >= next.Quorum()
}

// listsBoot reports whether a stop has this nonce for the order's nth witness.
func listsBoot(stop []wire.ViewChange, n int, boot wire.Run) bool {
	return boot != 0 && slices.ContainsFunc(stop, func(v wire.ViewChange) bool { return n < len(v.Order.Boots) && v.Order.Boots[n] == boot })
}
