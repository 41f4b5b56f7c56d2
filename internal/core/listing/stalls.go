package listing

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
)

// This file times the queues that stand still. The log keeps no time for a
// ticket, so the witness compares each listing of all locks with the last.

// stalls holds, by record, the stalls that each of two listings saw.
type stalls struct {
	last, next map[string]stall
	longest    *Lock // in the last listing
}

// stall lasts while its oldest holder or its first waiter stays. So waiters that give up and call again do not end it.
type stall struct {
	holder, waiter uint64 // tickets
	since          time.Duration
}

// stalled returns for how long a record's queue has been seen to stand still, if it has waiters.
func (s *Server) stalled(r *ledger.Record, l *Lock) time.Duration {
	seen, now := &s.stalls, stall{since: s.view.Now()}
	before, known := seen.last[string(r.Name)]
	if l.Waiters == 0 && !known {
		return 0
	}
	for t := range r.Tickets {
		if !t.Held {
			now.waiter = t.Number
			break
		}
		if now.holder = cmp.Or(now.holder, t.Number); l.Waiters == 0 {
			break
		}
	}
	if known && (before.holder == now.holder || l.Waiters > 0 && before.waiter == now.waiter) {
		now.since = before.since
	} else if l.Waiters == 0 {
		return 0
	}
	if seen.next == nil {
		seen.next = map[string]stall{}
	}
	if seen.next[string(r.Name)] = now; l.Waiters == 0 {
		return 0
	}
	return (s.view.Now() - now.since).Truncate(time.Second)
}

func (s *stalls) listed(all *Locks) {
	*s = stalls{last: s.next}
	if len(all.Records) > 0 && all.Records[0].Stalled > 0 {
		s.longest = &all.Records[0]
	}
}

// TimeQueues starts a listing of all locks, unless one is under way. Stalls are
// timed as finely as this is called.
func (s *Server) TimeQueues() { s.startScan("") }

// LongestStall returns the queue that had stood still longest at the last listing, or nil.
func (s *Server) LongestStall() *Lock { return s.stalls.longest }
