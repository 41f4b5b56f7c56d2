package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// This file codes a snapshot's dates of Once ids. A snapshot has none of these items unless it has dates.

func (l *Ledger) hasTimes() bool {
	return l.dates != dates{} || slices.ContainsFunc(l.marks, func(m mark) bool { return m.time != 0 })
}

// codeTimes codes the horizon, and the time of each of the head's marks.
func (l *Ledger) codeTimes(c *codec.Coder) {
	codec.U64(c, &l.horizon)
	codec.U64(c, &l.latest)
	for i := range l.marks {
		codec.U64(c, &l.marks[i].time)
	}
}

// anyDated reports whether any id of a run has a date.
func (t *spentIDs) anyDated(run idWalk) bool {
	page := t.dates.find(run.next)
	return page != nil && slices.Max(page[run.next%idsInPage:][:run.end-run.next]) != 0
}

// codeDates codes the dates of ids of one page: the numbers that bound them, and a date for each.
func (it *item) codeDates(c *codec.Coder) {
	run := &it.ids
	codec.U64(c, &run.next)
	codec.U64(c, &run.end)
	if c.Require(run.left() && run.next/idsInPage == (run.end-1)/idsInPage, "dates that do not fit their page"); c.Err() != nil {
		return
	}
	page := it.l.ids.dates.need(run.next)
	for n := run.next; n < run.end; n++ {
		codec.U32(c, &page[n%idsInPage])
	}
}

// appendIssued adds an item for each of the session's tickets that has a date.
func (it *item) appendIssued(b []byte) []byte {
	it.tag = itemIssued
	for _, req := range it.session.requests.Sorted() {
		for i := range req.claims {
			if it.ticket = req.claims[i]; it.ticket.Owner.issued != 0 {
				it.op = req.op
				b = codec.Append(b, it)
			}
		}
	}
	return b
}

func (it *item) codeIssued(c *codec.Coder) {
	codec.U64(c, &it.op)
	codec.U16(c, &it.ticket.Position)
	if codec.U32(c, &it.ticket.Owner.issued); !c.Reading() {
		return
	}
	var req *request
	if it.session != nil {
		req = it.session.requests.Get(it.op)
	}
	if c.Require(req != nil && int(it.ticket.Position) < len(req.claims), "a date without a ticket"); c.Err() == nil {
		req.claims[it.ticket.Position].Owner.issued = it.ticket.Owner.issued
	}
}
