package coordinator

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps long replies from delaying a gateway's other workers, who share its link. They take the link's bulk queue,
// and so do their sessions' later parts, which must not pass them. They wait here for room, since a link that falls far behind is closed.

const (
	// A link is given this much of them at a time, or one that is longer.
	longAtOnce = wire.MaxMessage / 2
	// Replies beyond this many bytes do not wait, and their workers ask again. Most of that is the ledger's own memory.
	maxLongWaiting = 8 * wire.MaxMessage
)

// longReplies are those for one link.
type longReplies struct {
	line      []*longReply
	bySession map[wire.SessionID]*longReply
	waiting   int // bytes
	given     int // since the link last had no backlog
	givenAt   time.Duration
	tellAt    time.Duration // when their workers next hear that they are coming
}

// longReply is what waits for one session, or may still be leaving.
type longReply struct {
	session     wire.SessionID
	delivery    *wire.Delivery // nil if none waits
	after, last uint64         // it has the parts after the first of these, up to the second
	given       uint64         // the last part that may still be leaving
}

func sizeOf(d *wire.Delivery) (bytes int) {
	for _, part := range d.Ropes {
		bytes += part.Size()
	}
	return bytes
}

// withdraw drops a session's waiting delivery, since it has a new part. It is given
// the part after which the next delivery would begin, and returns the one after which it must.
func (l *longReplies) withdraw(session wire.SessionID, after uint64) uint64 {
	r := l.bySession[session]
	if r == nil {
		return after
	}
	if r.delivery != nil {
		after = min(after, r.after)
		l.take(r)
	}
	return max(after, r.given)
}

func (l *longReplies) take(r *longReply) (d *wire.Delivery) {
	d, r.delivery = r.delivery, nil
	l.waiting -= sizeOf(d)
	return d
}

// keeps reports whether the delivery of a part belongs here.
func (l *longReplies) keeps(p *ledger.Part, d *wire.Delivery) bool {
	r, size := l.bySession[p.Session], sizeOf(d)
	switch {
	case r == nil && size <= core.BulkBytes:
		return false
	case l.waiting+size > maxLongWaiting:
		return true
	case r == nil:
		if r = (&longReply{session: p.Session}); l.bySession == nil {
			l.bySession = map[wire.SessionID]*longReply{}
		}
		l.bySession[p.Session], l.line, l.tellAt = r, append(l.line, r), 0
	}
	r.delivery, r.after, r.last = d, p.Seq-uint64(len(d.Ropes)), p.Seq
	l.waiting += size
	return true
}

// left notes that the link has sent all that it was given.
func (l *longReplies) left() {
	l.given = 0
	l.line = slices.DeleteFunc(l.line, func(r *longReply) bool {
		if r.given = 0; r.delivery == nil {
			delete(l.bySession, r.session)
		}
		return r.delivery == nil
	})
}

// deliverLong runs in each turn. An idle leader still makes batches, so this needs no timer.
func (c *Coordinator) deliverLong(to core.Peer, l *longReplies) {
	if c.now-l.givenAt >= core.BacklogEvery && !c.env.Backlogged(to) { // a link starts only once the turn has ended
		l.left()
	}
	if c.now >= l.tellAt {
		l.tellAt = c.now + wire.ComingEvery
		for _, r := range l.line {
			c.env.Send(to, &wire.Coming{Session: r.session})
		}
	}
	served := 0
	for _, r := range l.line {
		if r.delivery != nil {
			size := sizeOf(r.delivery)
			if l.given > 0 && l.given+size > longAtOnce {
				break
			}
			l.given, l.givenAt, r.given = l.given+size, c.now, r.last
			c.sendBulk(to, &wire.Bulk{Deliveries: []*wire.Delivery{l.take(r)}, Long: true})
		}
		served++
	}
	l.line = append(l.line[served:], l.line[:served]...) // so that the sessions take turns
}
