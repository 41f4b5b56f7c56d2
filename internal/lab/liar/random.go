package liar

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is the cheat that has no plan. It is for the ways that nobody has thought of.

// One message in this many is meddled with, which leaves a cluster enough peace to get anywhere.
const meddleEvery = 24

func hearAtRandom(l *liar, from core.Peer, m wire.Message) bool {
	if l.upTo(meddleEvery) > 0 {
		return false
	}
	l.lie()
	if f, ok := m.(*wire.Frame); ok && l.upTo(3) > 0 {
		l.imitate(f)
		return false
	}
	return l.mistime(func() { l.honest.Receive(from, m) })
}

// imitate does with the liar's keys what a worker's frame suggests: in that worker's session, or
// in one of its own that names the worker's. It writes no record, though a worker's key may.
func (l *liar) imitate(f *wire.Frame) {
	ops, keys := decode(f), l.plan.Orders().all()
	if len(ops) == 0 || len(keys) == 0 {
		return
	}
	op := ops[l.upTo(len(ops))]
	if l.upTo(3) == 0 {
		l.hijack(f, wire.Op{Verb: []wire.Verb{wire.Release, wire.Abandon, wire.Forget}[l.upTo(3)], Number: op.Number})
		return
	}
	if len(l.troupe) < 2*len(keys) {
		l.troupe = append(l.troupe, l.puppet(keys[len(l.troupe)%len(keys)], f.Session.Short()))
	}
	p := l.troupe[l.upTo(len(l.troupe))]
	p.lastOp = max(p.lastOp+1, op.Number)
	own := wire.Op{Verb: wire.Acquire, Number: p.lastOp, Claims: []wire.Claim{{Mode: lock.Shared, Name: l.unusedName()}}}
	end := wire.Op{Verb: wire.Release, Number: own.Number}
	switch {
	case op.Verb == wire.Pin || op.Verb == wire.TryPin:
		own.Verb, own.Across, end.Verb = wire.Pin, op.Across, wire.Abandon
	case op.Verb == wire.Decide:
		end.Verb, end.Across = wire.Decide, op.Across
		for i := range op.Across.Legs {
			op.Across.Legs[i].Writes = nil // which would end the worker's pin unwritten
		}
	case l.upTo(2) == 0:
		p.send(wire.Op{Verb: wire.Evict, Number: own.Number, Session: f.Session})
		return
	}
	p.send(own, end)
}

func sayAtRandom(l *liar, to core.Peer, m wire.Message) bool {
	if l.upTo(meddleEvery) > 0 {
		return false
	}
	l.lie()
	switch l.upTo(8) {
	case 0, 1, 2:
		if old := l.plan.loot.recall(l.Rand()); old != nil {
			l.Env.Send(to, old)
		}
	case 3:
		if b, ok := m.(*wire.Batch); ok && b == l.last && l.cutOff == 0 && !l.honest.Ledger.Busy() && l.upTo(4) == 0 {
			return l.draft(b).borrow()
		}
	case 4:
		if forged := l.spoil(m); forged != nil {
			l.Env.Send(to, forged)
		}
	default:
		return l.mistime(func() { l.Env.Send(to, m) })
	}
	return false
}

// spoil changes a byte of a message, and most often signs it again. It returns nil if that no longer parses.
func (l *liar) spoil(m wire.Message) wire.Message {
	if batch, ok := m.(*wire.Batch); ok {
		if proposed, completion := Halves(l.honest.Member, batch); l.upTo(2) == 0 {
			m = proposed
		} else {
			m = completion
		}
	}
	if m = l.garble(m); m == nil || l.upTo(4) == 0 {
		return m
	}
	switch m := m.(type) {
	case *wire.Proposed:
		m.Proposal.Signature = l.honest.Member.Key.Sign(m.Proposal.Digest(l.file.ID))
	case *wire.Completion:
		m.Header.Signature = l.honest.Member.Key.Sign(m.Header.Digest(l.file.ID))
	case *wire.Delivery:
		wire.SignDeliveries(l.file.ID, l.honest.Member.Key, []*wire.Delivery{m})
	case *wire.Receipt:
		m.Header.Signature = l.honest.Member.Key.Sign(m.Header.Digest(l.file.ID))
	}
	return m
}

// borrow adds old statements of this shard to the batch, and gives it the entries that the rules then make.
func (d *draft) borrow() bool {
	body := d.body
	body.Frames = slices.Clone(body.Frames)
	for range 64 {
		switch old := d.plan.loot.recall(d.Rand()).(type) {
		case *wire.Frame:
			if old.Shard == d.honest.Shard {
				body.Frames = append(body.Frames, *old)
			}
		case *wire.Notice:
			if old.Shard == d.honest.Shard {
				body.Notices = append(body.Notices, *old)
			}
		case *wire.Carried:
			if old.Parcel.To == d.honest.Shard {
				body.Carried = append(body.Carried, *old)
			}
		}
	}
	slices.SortFunc(body.Frames, wire.CompareFrames)
	return d.apply(body) && d.publish()
}
