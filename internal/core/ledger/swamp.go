package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a session's own requests from getting it dropped. What a waiter will be sent cannot be known when it
// joins its queue: values grow, and a whole queue can pass in one batch. So each grant is weighed when it is due. Every
// limit here lies below the one at which weigh drops a session, which leaves room for the answers to what it holds.
//
// A grant for which there is no room is stalled: its ticket keeps its place, and the queue behind it waits. The session is told Busy, and acknowledges at once.
// So is one for which the batch has no time: a release of thousands of records can have a million readers behind it.

// A batch makes about so many grants for its own operations, and as many for earlier ones. Each share takes under a tenth of a second.
const grantsPerBatch = 2 * wire.MaxRecords

// putsOffGrants reports whether that share is used up.
func (l *Ledger) putsOffGrants() bool {
	used := l.work.granted >= grantsPerBatch && l.has(wire.PacedGrants)
	l.putOff = l.putOff || used
	return used
}

func (l *Ledger) mostGranted() int { return l.work.limits.Unread - l.work.limits.Unread/8 }

// swamps reports whether a session has no room for a value.
func (l *Ledger) swamps(s *session, value int) bool {
	n := s.toRead() + value
	switch {
	case !l.has(wire.SwampedWaitersStall) || s.dropped:
		return false
	case n > l.mostGranted():
		return true
	case value <= shortValue || n <= littleUnread:
		return false
	}
	s.charge(value)
	defer s.charge(0)
	l.noteWeighed(s)
	return l.unread(&s.quota.usage) > (burst-1)*l.work.limits.Bytes || l.overflows(s, 2)
}

// wouldSwamp is the same for a new request. Its key's limits and the allowance have their own checks.
func (l *Ledger) wouldSwamp(s *session, claims []wire.Claim, hashes []hashed) bool {
	room := l.mostGranted() - s.toRead()
	return len(claims)*wire.MaxValue > room && l.has(wire.SwampedWaitersStall) && l.valueBytes(claims, hashes) > room
}

// stall is a ticket whose turn has come. It may have been granted or closed since.
type stall struct {
	op    uint64
	claim uint16
}

// stalls are a session's.
type stalls struct {
	order  []stall
	listed map[stall]bool
	since  int64 // the log's age when the first came, or one was last granted
}

func (l *Ledger) stall(c *claim) {
	s, at := c.Owner.request.session, stall{c.Owner.request.op, c.Position}
	k := l.stalls[s]
	if k.listed[at] {
		return
	} else if len(k.order) == 0 {
		k = stalls{listed: map[stall]bool{}, since: l.age}
		l.answer(s, wire.GuestOp, wire.Busy)
	}
	k.order, k.listed[at] = append(k.order, at), true
	l.onUndo(func() { delete(k.listed, at) })
	l.setStalls(s, k)
}

func (l *Ledger) setStalls(s *session, now stalls) {
	set := func(k stalls) {
		if l.stalls[s] = k; len(k.order) == 0 {
			delete(l.stalls, s)
		}
	}
	was := l.stalls[s]
	l.preserve(s)
	set(now)
	l.onUndo(func() { set(was) })
}

// resumeStalled follows the acknowledgements in a batch's frames. Sessions that share their room take turns.
func (l *Ledger) resumeStalled() {
	if len(l.stalls) == 0 || l.stop != 0 {
		return
	}
	for _, s := range slices.SortedFunc(maps.Keys(l.stalls), func(a, b *session) int {
		return cmp.Or(cmp.Compare(l.stalls[a].since, l.stalls[b].since), a.stamp.Session.Compare(b.stamp.Session))
	}) {
		moved := false
		for len(l.stalls[s].order) > 0 && !l.putsOffGrants() && l.resumeFirst(s) {
			moved = true
		}
		if moved && len(l.stalls[s].order) > 0 {
			l.answer(s, wire.GuestOp, wire.Busy)
		}
	}
	l.work.granted = 0
}

// resumeFirst reports whether it has ended a session's oldest stall. A client that leaves its replies unread for longer than its
// lease has lost its locks anyway. Its waiters are then sent back, or one that only renews could keep a free record from everybody.
func (l *Ledger) resumeFirst(s *session) bool {
	k := l.stalls[s]
	first := k.order[0]
	req := s.requests.Get(first.op)
	due := req != nil && int(first.claim) < len(req.claims) && l.due(l.record(&req.claims[first.claim])) == &req.claims[first.claim]
	fits := due && !l.swamps(s, int(l.record(&req.claims[first.claim]).valueLen))
	if fits {
		k.since = l.age
	} else if due && l.age-k.since <= int64(s.start.Lease+releaseWithin) {
		return false
	}
	k.order = k.order[1:]
	delete(k.listed, first)
	l.onUndo(func() { k.listed[first] = true })
	if l.setStalls(s, k); fits {
		l.grantDue(l.record(&req.claims[first.claim]))
	} else if due {
		l.answer(s, req.op, wire.Overloaded) // so its client asks again
		l.close(req, released, nil)
	}
	return true
}

// due returns the waiter whose turn has come on a record with a queue. Between operations there is one only if it is stalled.
func (l *Ledger) due(r *record) *claim {
	var s lock.Summary
	r.last.Summary(&s)
	return l.queues[r.queue].Due(&s)
}

func (it *item) codeStalls(c *codec.Coder) {
	k := it.l.stalls[it.session]
	codec.U64(c, &k.since)
	codec.List(c, &k.order, func(at *stall, c *codec.Coder) {
		codec.U64(c, &at.op)
		codec.U16(c, &at.claim)
	})
	if c.Require(it.session != nil && len(k.order) > 0, "no stalls, or none of a session"); !c.Reading() || c.Err() != nil {
		return
	}
	k.listed = map[stall]bool{}
	for _, at := range k.order {
		k.listed[at] = true
	}
	it.l.stalls[it.session] = k
}
