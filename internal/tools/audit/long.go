package audit

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file hands a call that outlasts its period's replay to the next one, as that of a standby which waits days for a lock.

// longID tells long calls apart.
type longID struct {
	shard uint16
	ref
	stamped uint64
	end     bool
}

// longCall is what one replay knows of such a call.
type longCall struct {
	called int64 // the second
	// It counts like this if no later replay knows more.
	row
	claim.Counts
	// from is the state that the replay was given, if any. Open is the state after a batch, and is empty once the call has ended.
	from, open []byte
	after      uint64
}

type longCalls map[longID]*longCall

// Code implements codec.Format.
func (all *longCalls) Code(c *codec.Coder) {
	codeMap(c, all, func(id *longID, of **longCall) {
		call := cmp.Or(*of, new(longCall))
		*of = call
		codec.U16(c, &id.shard)
		id.session.Code(c)
		c.Bool(&id.end)
		for _, n := range []*uint64{&id.op, &id.stamped, &call.after} {
			codec.U64(c, n)
		}
		codec.U64(c, &call.called)
		codeRow(c, &call.row, &call.Counts)
		c.Bytes(&call.from)
		c.Bytes(&call.open)
	})
}

// follow takes what the next part knows. It leaves out calls from before the first part, and guesses that proved wrong.
func (all longCalls) follow(next *part) {
	for id, call := range next.long {
		if known := all[id]; known != nil && len(known.open) > 0 || known == nil && next.period.Has(call.called) {
			all[id] = call
		}
	}
}

// handed returns those that are open, for another replay to go on with.
func (all longCalls) handed() longCalls {
	seed := longCalls{}
	for id, call := range all {
		if len(call.open) > 0 {
			next := *call
			next.from, seed[id] = call.open, &next
		}
	}
	return seed
}

// lacks reports whether a part was counted without some open call, or from another state of it.
func (p *part) lacks(before longCalls) bool {
	for id, call := range before {
		if own := p.long[id]; len(call.open) > 0 && (own == nil || !bytes.Equal(own.from, call.open)) {
			return true
		}
	}
	return false
}

// handover is a request, with all that its meter has about it.
type handover struct {
	request
	set           uint32
	author        follow.Author
	link          link
	waits, leads  bool
	replies       []reply
	gateway       *wire.SessionID
	made, replied time.Duration // of its bundle
}

// Code implements codec.Format. It leaves out what only an audit reports.
func (h *handover) Code(c *codec.Coder) {
	r := &h.request
	codec.U16(c, &r.rules)
	codec.U32(c, &h.set)
	codec.U8(c, &r.role)
	codec.U8(c, &r.class)
	c.Require(r.class < classes, "not a class of request")
	earliest, latest := r.when.Earliest.UnixNano(), r.when.Latest.UnixNano()
	open, waiting := int64(r.open), int64(r.waiting)
	for _, n := range []*int64{&earliest, &latest, &open, &waiting, &r.sent} {
		codec.U64(c, n)
	}
	r.when, r.open, r.waiting = follow.When{Earliest: instant(earliest), Latest: instant(latest)}, int(open), int(waiting)
	codec.List(c, &r.dates, func(d *wire.Handled, c *codec.Coder) { codec.U64(c, &d.Seen) })
	codec.U64(c, &r.part)
	for _, d := range []*time.Duration{
		&r.kept, &r.called, &r.lockWait.least, &r.lockWait.most, &r.round, &r.took.least, &r.took.most,
		&r.first, &r.charged, &r.receipted, &r.lasted, &h.made, &h.replied,
	} {
		codec.U64(c, d)
	}
	for _, flag := range []*bool{&r.job, &r.queued, &r.byPauses, &r.unconfirmed, &r.repeated, &r.left, &h.waits, &h.leads} {
		c.Bool(flag)
	}
	for _, fixed := range [][]byte{r.coordinator[:], r.granter[:], h.author.Key[:], h.link.token[:]} {
		c.Fixed(fixed)
	}
	h.link.gateway.Code(c)
	codec.Optional(c, &h.gateway, (*wire.SessionID).Code)
	codec.Optional(c, &r.call, func(call *wire.Call, c *codec.Coder) { codec.U64(c, &call.Took) })
	codec.List(c, &h.replies, func(p *reply, c *codec.Coder) {
		codec.U64(c, &p.part)
		codec.U64(c, &p.batch)
		c.Bool(&p.grant)
	})
}

// handOver notes the period's calls that are still open. They are then booked as they stand.
func (m *meter) handOver() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for r := range m.unsettled {
		s, id := r.session, longID{m.shard, ref{r.session.id, r.op}, r.index, r.class == commits || r.class == releases}
		if r.long == nil && !m.covers(r.date()) {
			continue
		} else if r.long == nil {
			r.long = &longCall{called: second(r.date())}
			m.long[id] = r.long
		}
		h := handover{request: *r, set: r.file.Set(), author: s.author, link: s.link, waits: m.queued[id.ref] == r, leads: s.leads[lead{r.op, id.end}] == r}
		h.batch = new(*r.batch) // which others share, and coding sets
		h.left, h.replies = r.moved(), slices.DeleteFunc(slices.Clone(s.replies), func(p reply) bool { return p.request != r })
		if b := r.bundle; b != nil {
			h.gateway, h.made, h.replied = &b.gateway.id, b.made, b.answered
		}
		r.long.open, r.long.after = codec.Append(nil, &h), m.batch.index
	}
}

// expect is given the long calls of all shards.
func (m *meter) expect(seed longCalls) {
	m.coming = longCalls{}
	for id, call := range seed {
		if id.shard == m.shard {
			m.coming[id] = call
		}
	}
}

// adopt goes on with each call whose last replay ended before a step.
func (m *meter) adopt(step *follow.Step) error {
	for id, call := range m.coming {
		if call.after >= step.Header.Index {
			continue
		}
		h := &handover{request: request{batch: new(batch)}}
		if err := codec.Decode(call.open, h); err != nil {
			return err
		}
		delete(m.coming, id)
		call.open, call.Counts = nil, claim.Counts{}
		if m.sessions[id.session] == nil {
			m.meet(id.session, h.author, h.gateway != nil)
		}
		r, s := &h.request, m.sessions[id.session]
		r.long, r.session, r.op, r.index, r.file, r.watched = call, s, id.op, id.stamped, cmp.Or(step.File.OfSet(h.set), step.File), s.clock+1
		if s.link == (link{}) {
			s.link = h.link
		}
		if h.gateway != nil {
			r.bundle = &bundle{gateway: cmp.Or(m.sessions[*h.gateway], &session{id: *h.gateway}), made: h.made, answered: h.replied}
		}
		m.resume(h, id)
	}
	return nil
}

// resume puts a request where it stood. It replaces any copy that the replay's warm-up has made, which no period counts.
func (m *meter) resume(h *handover, id longID) {
	r, s := &h.request, h.session
	if h.waits {
		m.queued[id.ref] = r
	}
	if h.leads {
		s.leads[lead{r.op, id.end}] = r
	}
	for _, p := range h.replies {
		s.replies = append(s.replies, reply{r, p.part, p.batch, p.grant})
	}
	slices.SortStableFunc(s.replies, func(a, b reply) int { return cmp.Compare(a.part, b.part) })
	if r.open == 0 {
		m.bookCovered(r)
	} else if !id.end {
		s.asked[r.op] = r
	}
}
