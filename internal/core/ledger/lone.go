package ledger

import (
	"github.com/lockledger/lockledger/internal/base/opmap"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// This file keeps lone requests: those that have the only tickets on their records. Their records' last entries say
// nearly all about them, so they need no request, claim or queue. One is made firm, with all three, as soon as
// another ticket or a general rule meets it. That changes no result, so it is never undone.
//
// Invariant: a record has a lone ticket exactly if its queue is numbered and empty. Its last entry is then that ticket's grant.

// lone is the rest of such a ticket. It has the same number as its record's queue.
type lone struct {
	session *session // nil while the number has no lone ticket
	record  *record
	next    *lone  // in its request
	made    uint32 // as in request
	issued  date   // as in owner
}

// Lone tickets lie in pages, so that they never move. Go would put a header before a smaller page, and half of them would straddle two cache lines.
const lonesInPage = 1024

func (l *Ledger) lone(queue uint32) *lone { return &l.lones[queue/lonesInPage][queue%lonesInPage] }

func (l *Ledger) isLone(r *record) bool { return r.queue != 0 && l.queues[r.queue].Empty() }

// addLone gives a record that has no ticket a lone one.
func (l *Ledger) addLone(r *record, s *session, made uint32, issued date) *lone {
	r.queue = l.takeQueue()
	t := l.lone(r.queue)
	t.session, t.record, t.next, t.made, t.issued = s, r, nil, made, issued
	return t
}

func (l *Ledger) removeLone(t *lone) {
	l.vacant = append(l.vacant, t.record.queue)
	t.session, t.record.queue = nil, 0
}

// requests are a session's open ones. Get and Sorted make lone ones firm, so the general rules cannot miss any.
type requests struct {
	ledger *Ledger
	lone   opmap.Map[lone] // the first ticket of each
	firm   opmap.Map[request]
}

func (m *requests) Len() int { return m.lone.Len() + m.firm.Len() }

// Get returns nil for a number that is not open.
func (m *requests) Get(op uint64) *request {
	if first := m.lone.Get(op); first != nil {
		m.ledger.makeFirm(first)
	}
	return m.firm.Get(op)
}

// Sorted returns the requests, oldest first.
func (m *requests) Sorted() []*request {
	for _, first := range m.lone.Sorted() {
		m.ledger.makeFirm(first)
	}
	return m.firm.Sorted()
}

func (m *requests) large() bool { return m.lone.Large() || m.firm.Large() }

func (m *requests) trim() {
	m.lone.Trim()
	m.firm.Trim()
}

func (m *requests) shrink() {
	m.lone.Shrink()
	m.firm.Shrink()
}

// needQueue must come before the general rules look at a record's tickets.
func (l *Ledger) needQueue(r *record) {
	if l.isLone(r) {
		l.makeFirm(l.lone(r.queue).session.requests.lone.Get(r.last.Op()))
	}
}

// makeFirm is given a request's first ticket.
func (l *Ledger) makeFirm(first *lone) {
	s, op, n := first.session, first.record.last.Op(), 0
	for t := first; t != nil; t = t.next {
		n++
	}
	req := l.newRequest(s, op, n)
	req.made, req.held = first.made, uint16(n)
	for t := first; t != nil; t = t.next {
		e := t.record.last.Unpack()
		c := &req.claims[e.Claim]
		c.Ticket, c.Mode, c.Position, c.Owner = e.Ticket, e.Mode, e.Claim, owner{req, t.record.slot, t.issued}
		l.queues[t.record.queue].Restore(&e.After, c)
		t.session = nil
	}
	s.requests.lone.Delete(op)
	s.requests.firm.Put(op, req)
}

// undoLone takes back a step on a ticket that was lone then and still is. A request's steps are undone from its last ticket to its first.
func (l *Ledger) undoLone(r *record, s *session, kind lock.Kind, op uint64, u *stepUndo) {
	open := &s.requests.lone
	next := open.Take(op)
	if kind.Draws() {
		l.removeLone(l.lone(r.queue))
		return
	}
	t := l.addLone(r, s, u.made, u.issued)
	t.next = next
	open.Put(op, t)
}
