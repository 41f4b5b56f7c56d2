package lock

// Place is an open ticket. T is whatever the caller needs to find its owner.
type Place[T any] struct {
	Ticket uint64
	Owner  T
	links  [2]struct{ prev, next *Place[T] }
	// The queue does not look at these two. In Owner they would be padded, and a place would outgrow a cache line.
	Weight   uint32
	Position uint16
	Mode     Mode
}

// A place is on the list of all open tickets and, if exclusive, on a second
// list, so that no step has to search.
const (
	all = iota
	exclusive
)

// Previous returns the open ticket before p, or nil.
func (p *Place[T]) Previous() *Place[T] { return p.links[all].prev }

// Next returns the open ticket after p, or nil.
func (p *Place[T]) Next() *Place[T] { return p.links[all].next }

// NextExclusive returns the exclusive ticket after p, if p is one too. Otherwise it is nil.
func (p *Place[T]) NextExclusive() *Place[T] {
	if p.Mode != Exclusive {
		return nil
	}
	return p.links[exclusive].next
}

// Alone reports whether p is its record's only open ticket.
func (p *Place[T]) Alone() bool { return p.links[all].prev == nil && p.links[all].next == nil }

func (p *Place[T]) lists() int { return int(p.Mode) }

// Queue holds one record's open tickets. Every step takes constant time. The
// zero Queue is empty.
type Queue[T any] struct {
	ends    [2]struct{ first, last *Place[T] }
	waiting *Place[T] // the oldest ticket not granted
}

// Empty reports whether no ticket is open.
func (q *Queue[T]) Empty() bool { return q.ends[all].first == nil }

// Waits reports whether a ticket has yet to be granted.
func (q *Queue[T]) Waits() bool { return q.waiting != nil }

// Oldest returns the oldest open ticket, or nil.
func (q *Queue[T]) Oldest() *Place[T] { return q.ends[all].first }

// Newest returns the newest open ticket, or nil.
func (q *Queue[T]) Newest() *Place[T] { return q.ends[all].last }

// NewestExclusive returns the newest exclusive ticket that is open, or nil.
func (q *Queue[T]) NewestExclusive() *Place[T] { return q.ends[exclusive].last }

// Places yields the open tickets, oldest first.
func (q *Queue[T]) Places(yield func(*Place[T]) bool) {
	for p := q.ends[all].first; p != nil; p = p.links[all].next {
		if !yield(p) {
			return
		}
	}
}

// Join draws a ticket for p, whose Mode is set, and returns Taken or Queued.
func (q *Queue[T]) Join(s *Summary, p *Place[T], sent int64) Kind {
	free := s.Free(p.Mode)
	p.Ticket = s.Next
	s.draw(p.Mode, sent)
	if free {
		s.grant(p.Ticket)
	}
	q.Restore(s, p)
	if free {
		return Taken
	}
	return Queued
}

// Restore appends a ticket that s already accounts for. Tickets must come in order.
func (q *Queue[T]) Restore(s *Summary, p *Place[T]) {
	for l := range p.lists() {
		p.links[l].prev, p.links[l].next = q.ends[l].last, nil
	}
	q.link(s, p)
}

// Hold is Restore for a ticket that is granted, in an empty queue.
func (q *Queue[T]) Hold(p *Place[T]) {
	p.links = [2]struct{ prev, next *Place[T] }{}
	if q.ends[all].first, q.ends[all].last = p, p; p.Mode == Exclusive {
		q.ends[exclusive].first, q.ends[exclusive].last = p, p
	}
}

// Leave closes p's ticket. Afterwards, Grant for as long as a waiter is Due.
func (q *Queue[T]) Leave(s *Summary, p *Place[T]) {
	q.unlink(p)
	s.close(p.Ticket, q.oldest(all), q.oldest(exclusive))
}

// Due returns the waiter that the rules allow to be granted now, or nil.
func (q *Queue[T]) Due(s *Summary) *Place[T] {
	if p := q.waiting; p != nil && s.MayGrant(p.Mode, p.Ticket) == nil {
		return p
	}
	return nil
}

// Grant makes a holder of the waiter that Due returned.
func (q *Queue[T]) Grant(s *Summary) {
	s.grant(q.waiting.Ticket)
	q.waiting = q.waiting.links[all].next
}

// Undo takes back the queue's latest step, given the summary from before it.
func (q *Queue[T]) Undo(before *Summary, k Kind, p *Place[T]) {
	switch {
	case k.Draws():
		q.unlink(p)
	case k.Closes():
		q.link(before, p)
	default:
		q.waiting = p
	}
}

func (q *Queue[T]) oldest(l int) uint64 {
	if p := q.ends[l].first; p != nil {
		return p.Ticket
	}
	return 0
}

// link puts p between the neighbours that it names.
func (q *Queue[T]) link(s *Summary, p *Place[T]) {
	for l := range p.lists() {
		forward, back := q.around(p, l)
		*forward, *back = p, p
	}
	if !s.Holds(p.Ticket) && (q.waiting == nil || p.Ticket < q.waiting.Ticket) {
		q.waiting = p
	}
}

// unlink leaves p's own links alone, which is what lets Undo put it back.
func (q *Queue[T]) unlink(p *Place[T]) {
	for l := range p.lists() {
		forward, back := q.around(p, l)
		*forward, *back = p.links[l].next, p.links[l].prev
	}
	if q.waiting == p {
		q.waiting = p.links[all].next
	}
}

// around returns the two pointers that lead to p on a list.
func (q *Queue[T]) around(p *Place[T], l int) (forward, back **Place[T]) {
	forward, back = &q.ends[l].first, &q.ends[l].last
	if prev := p.links[l].prev; prev != nil {
		forward = &prev.links[l].next
	}
	if next := p.links[l].next; next != nil {
		back = &next.links[l].prev
	}
	return forward, back
}
