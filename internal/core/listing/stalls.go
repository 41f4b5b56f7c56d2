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
	waiterSince    time.Duration
}

// timeQueue sets how long a record's queue has been seen to stand still and its first waiter to wait, if it has waiters.
func (s *Server) timeQueue(r *ledger.Record, l *Lock) {
	seen, now := &s.stalls, stall{since: s.view.Now(), waiterSince: s.view.Now()}
	before, known := seen.last[string(r.Name)]
	if l.Waiters == 0 && !known {
		return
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
	sameWaiter := known && l.Waiters > 0 && before.waiter == now.waiter
	if sameWaiter {
		now.waiterSince = before.waiterSince
	}
	if sameWaiter || known && before.holder == now.holder {
		now.since = before.since
	} else if l.Waiters == 0 {
		return
	}
	if seen.next == nil {
		seen.next = map[string]stall{}
	}
	if seen.next[string(r.Name)] = now; l.Waiters > 0 {
		l.Stalled = (s.view.Now() - now.since).Truncate(time.Second)
		l.Waited = (s.view.Now() - now.waiterSince).Truncate(time.Second)
	}
}

func (s *stalls) listed(all *Locks) {
	*s = stalls{last: s.next}
	if len(all.Records) > 0 && all.Records[0].Stalled > 0 {
		s.longest = &all.Records[0]
	}
}

// TimeQueues starts a listing of all locks, unless one is under way. Stalls are
// timed as finely as this is called.
func (s *Server) TimeQueues() { s.startScan(subject{}) }

// LongestStall returns the queue that had stood still longest at the last listing, or nil.
func (s *Server) LongestStall() *Lock { return s.stalls.longest }
