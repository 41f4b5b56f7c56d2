package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a home from committing with a pin that it has called Aborted. A worker can orphan any number
// of pins, so a bar has a fixed size. Where that is too small to name the pins, it refuses more commits, which is safe.

// bar is for the pins of one shard that were aborted before their home's request was made.
type bar struct {
	// Requests up to upTo cannot commit with this pin, or an earlier one of its session. Those
	// have ended too, since a lease that runs out takes a session's requests in order.
	pin  wire.Ref
	upTo uint64
	// Requests up to this cannot commit with any pin in the shard. It stands for the worker's other sessions there.
	anyUpTo uint64
}

func (b *bar) code(c *codec.Coder) {
	b.pin.Code(c)
	codec.U64(c, &b.upTo)
	codec.U64(c, &b.anyUpTo)
}

func (b *bar) stops(op uint64, pin wire.Ref) bool {
	return op <= b.anyUpTo || op <= b.upTo && pin.Session == b.pin.Session && pin.Op <= b.pin.Op
}

// barFor returns the place of a shard's bar, or -1.
func (s *session) barFor(shard uint16) int {
	return slices.IndexFunc(s.bars, func(b bar) bool { return b.pin.Shard == shard })
}

// abort bars a pin from a session's request. One that has ended needs no bar.
func (l *Ledger) abort(s *session, op uint64, pin wire.Ref) {
	if req := s.requests.Get(op); req != nil {
		l.abortOpen(req, pin)
	} else if op > s.lastOp && l.has(wire.PinsBeforeHome) {
		l.abortUnmade(s, op, pin)
	}
}

// abortOpen spares the request for its first orphan, which may be a try that the worker has given back and will ask for again.
func (l *Ledger) abortOpen(req *request, pin wire.Ref) {
	l.preserve(req.session)
	if req.cross == nil {
		req.cross = new(crossing)
		l.onUndo(func() { req.cross = nil })
	}
	switch x := req.cross; {
	case x.aborted, x.barred != nil && *x.barred == pin:
	case x.barred == nil && l.has(wire.PinsBeforeHome):
		x.barred = &pin
		l.onUndo(func() { x.barred = nil })
	default:
		x.aborted = true
		l.onUndo(func() { x.aborted = false })
	}
}

func (l *Ledger) abortUnmade(s *session, op uint64, pin wire.Ref) {
	l.preserve(s)
	i := s.barFor(pin.Shard)
	if i < 0 {
		i, s.bars = len(s.bars), append(s.bars, bar{pin: pin})
		l.onUndo(func() { s.bars = s.bars[:i] })
	}
	b, was := &s.bars[i], s.bars[i]
	if b.pin.Session != pin.Session {
		b.pin, b.anyUpTo = pin, b.upTo
	}
	b.pin.Op, b.upTo = max(b.pin.Op, pin.Op), max(b.upTo, op)
	l.onUndo(func() { s.bars[i] = was })
}

// barredFrom reports whether a home may have called any of the legs' pins Aborted.
func (req *request) barredFrom(legs wire.Legs) bool {
	s, x := req.session, req.cross
	return slices.ContainsFunc(legs, func(leg wire.Leg) bool {
		i := s.barFor(leg.Pin.Shard)
		return i >= 0 && s.bars[i].stops(req.op, leg.Pin) || x != nil && (x.aborted || x.barred != nil && *x.barred == leg.Pin)
	})
}

// appendBars adds the items for the bars of a session and of its requests.
func (it *item) appendBars(items []byte) []byte {
	if it.tag = itemBars; len(it.session.bars) > 0 {
		items = codec.Append(items, it)
	}
	if it.tag = itemBarredPin; len(it.l.file.Shards) == 1 {
		return items
	}
	for _, req := range it.session.requests.Sorted() {
		if it.op = req.op; req.cross != nil && req.cross.barred != nil {
			items = codec.Append(items, it)
		}
	}
	return items
}

func (it *item) codeBars(c *codec.Coder) {
	if c.Require(it.session != nil, "bars without a session"); c.Err() == nil {
		codec.List(c, &it.session.bars, (*bar).code)
	}
}

func (it *item) codeBarredPin(c *codec.Coder) {
	codec.U64(c, &it.op)
	var req *request
	if it.session != nil {
		req = it.session.requests.Get(it.op)
	}
	if c.Require(req != nil && req.cross != nil, "a barred pin without a home"); c.Err() == nil {
		codec.Optional(c, &req.cross.barred, (*wire.Ref).Code)
	}
}
