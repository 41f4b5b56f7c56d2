package ledger

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Reader is a request that holds a shared lock.
type Reader struct {
	Session wire.SessionID
	Key     sig.PublicKey
	Op      uint64
}

// NewlyWanted yields the readers behind which the last batch has queued a first write, and which still hold its record.
// Any reader that is granted after a write has queued sees that in its grant.
func (l *Ledger) NewlyWanted(yield func(Reader) bool) {
	l.assertIdle()
	if len(l.journals) == 0 {
		return
	}
	var summary lock.Summary
	j := l.journals[len(l.journals)-1]
	for i := range j.undos {
		u := &j.undos[i]
		write := j.claimOf(u)
		if write == nil || write.Mode != lock.Exclusive {
			continue
		}
		r := l.table.at(u.slot)
		if u.last.Summary(&summary); summary.Next != write.Ticket || summary.OldestExclusive != 0 {
			continue
		}
		if r.last.Summary(&summary); summary.OldestExclusive != write.Ticket {
			continue
		}
		for c := l.queues[r.queue].Oldest(); c != nil && c != write; c = c.Next() {
			if req := c.Owner.request; !yield(Reader{req.session.stamp.Session, req.session.key, req.op}) {
				return
			}
		}
	}
}
