package ledger

import "github.com/lockledger/lockledger/internal/base/opmap"

// requests is a session's open requests, by their numbers. Get and Sorted make light tickets firm.
type requests struct {
	opmap.Of[opened]
	ledger *Ledger
}

// opened has at most one of the two.
type opened struct {
	firm  *request
	light *lightTicket
}

// Peek returns a request in the form that it has.
func (m *requests) Peek(op uint64) opened { return m.Of.Get(op) }

func (m *requests) Has(op uint64) bool { return m.Peek(op) != opened{} }

// Get returns nil for a number that is not open.
func (m *requests) Get(op uint64) *request { return m.whole(m.Peek(op)) }

func (m *requests) whole(o opened) *request {
	if o.light != nil {
		return m.ledger.firm(o.light)
	}
	return o.firm
}

// Sorted returns the requests, oldest first.
func (m *requests) Sorted() []*request {
	sorted := make([]*request, m.Len())
	for i, o := range m.Of.Sorted() {
		sorted[i] = m.whole(o)
	}
	return sorted
}

func (m *requests) Put(op uint64, req *request) { m.Of.Put(op, opened{firm: req}) }

func (m *requests) PutLight(op uint64, t *lightTicket) { m.Of.Put(op, opened{light: t}) }
