package members

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps holders' locks through a hand-over that stalls (rule 11). A witness that has the stop
// asks the next set, and sends the respites that it has withheld once a majority of that has not crossed.

type question struct {
	number uint64
	send   func() // the respites that waited when it was drawn, or nil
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
