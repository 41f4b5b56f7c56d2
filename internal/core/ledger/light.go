package ledger

import (
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Most requests are for a shared lock on one free record, and end before anybody else wants it. Such a ticket is light:
// it has a short note in place of a request and a queue, and its release only strikes that note out. The record is not
// fetched again. The release's entry follows from the grant's, so whoever next looks at the record works it out.
//
// Anything else that meets a light ticket first makes it firm, which gives it a request and a queue. No result shows
// whether a ticket was light, so each node may do that when it likes. See journal/light-tickets.md.

// lightTicket is that note.
type lightTicket struct {
	session *session // nil once the ticket is released or firm
	slot    slot
	made    uint32 // see beats
	nameLen uint16
}

// lightRoom is how many light tickets may be drawn after one before that is made firm.
const lightRoom = 2 * maxNamed

// lightTickets is a ring of notes. Their numbers rise, and wrap.
type lightTickets struct {
	ring         *[lightRoom]lightTicket
	oldest, next uint32 // only those in between can be open, besides the ones that the second pass is drawing
}

func (t *lightTickets) at(n uint32) *lightTicket { return &t.ring[n%lightRoom] }

// isLight reports whether r.last is the grant of a light ticket, which may have been released since.
func (r *record) isLight() bool { return r.queue == 0 && r.last.Kind() == lock.Taken }

// lightOn returns a record's light ticket, if one is open.
func (l *Ledger) lightOn(r *record) *lightTicket {
	if all := &l.light; r.light-all.oldest < all.next-all.oldest && r.isLight() {
		if t := all.at(r.light); t.session != nil && t.slot == r.slot {
			return t
		}
	}
	return nil
}

// mayBeLight is as much as an operation itself shows.
func mayBeLight(op *wire.Op) bool {
	return op.Verb == wire.Acquire && len(op.Claims) == 1 && op.Claims[0].Mode == lock.Shared
}

// lendLight gives each lane the numbers for its light tickets. It returns the number after those.
func (l *Ledger) lendLight() (next uint32) {
	next = l.light.next
	for _, n := range l.lanes[:l.work.lanes] {
		n.nextLight, next = next, next+n.mayBeLight
	}
	if l.light.ring == nil && next != l.light.next {
		l.light.ring = new([lightRoom]lightTicket)
	}
	if next-l.light.oldest > lightRoom {
		l.firmBelow(next - lightRoom)
	}
	// The fewer numbers may be open, the fewer notes lightOn has to fetch.
	for all := &l.light; all.oldest != all.next && all.at(all.oldest).session == nil; {
		all.oldest++
	}
	return next
}

// grantLight is open for a light ticket. Only the second pass draws those.
// The record must have a value, since one without lapses by the time of its release.
func (l *lane) grantLight(f *framed, op uint64, r *record) {
	s := f.session
	predecessor := l.predecessor(r, l.keep(r, s, nil))
	predecessor.Share(&r.head, op, f.sent, &r.last)
	l.entered(r)
	l.show(s).Shared(&r.last, predecessor, &wire.Content{Name: l.table.name(r), HasValue: true, Value: l.table.value(r)})

	t := l.light.at(l.nextLight)
	*t = lightTicket{s, r.slot, l.beats(), r.nameLen}
	r.light, l.nextLight = l.nextLight, l.nextLight+1
	s.requests.PutLight(op, t)
	s.drawn, s.tickets, s.locked = s.drawn+1, s.tickets+1, s.locked+int(r.nameLen)
}

// releaseLight is close for a light ticket. Only the first pass calls it, so this is the batch's first step on the record.
func (l *lane) releaseLight(op uint64, t *lightTicket) {
	s := t.session
	s.requests.Delete(op)
	s.tickets, s.locked = s.tickets-1, s.locked-int(t.nameLen)
	l.released = append(l.released, *t)
	t.session = nil
}

// lastEntry is r.last, or the release that has followed it.
func (l *Ledger) lastEntry(r *record) wire.Packed {
	if !r.isLight() || l.lightOn(r) != nil {
		return r.last
	}
	var release wire.Packed
	if r.headless {
		r.last.Release(new(r.last.Hash()), &release)
	} else {
		r.last.Release(&r.head, &release)
	}
	return release
}

// requestFor returns the request that a light ticket stands for. Nothing refers to it yet.
func (l *Ledger) requestFor(t *lightTicket, req *request) *request {
	grant := l.table.at(t.slot).last.Unpack()
	req.session, req.op, req.made, req.waited, req.held, req.claims = t.session, grant.Op, t.made, 0, 1, req.few[:1]
	req.few[0] = claim{Ticket: grant.Ticket, Mode: grant.Mode, Owner: owner{request: req, slot: t.slot}}
	return req
}

// firm makes a light ticket firm. A lane that runs beside others cannot get a queue, and leaves that to rejoin.
func (l *Ledger) firm(t *lightTicket) *request {
	s, n := t.session, l.lanes[0]
	if s.lane != nil && s.lane.beside {
		n = s.lane
	}
	req := l.requestFor(t, n.unused.take())
	s.requests.Delete(req.op)
	s.requests.Put(req.op, req)
	if t.session = nil; n.beside {
		n.queueless = append(n.queueless, req)
	} else {
		n.enqueue(&req.claims[0])
	}
	return req
}

// firmOn makes a record's light ticket firm, if one is open.
func (l *Ledger) firmOn(r *record) {
	if t := l.lightOn(r); t != nil {
		l.firm(t)
	}
}

// firmBelow makes all open light tickets firm that have a lower number.
func (l *Ledger) firmBelow(n uint32) {
	for all := &l.light; all.oldest != n; all.oldest++ {
		if t := all.at(all.oldest); t.session != nil {
			l.firm(t)
		}
	}
}
