package ledger

import (
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const bound = false

func (l *lane) journalStep(r *record, c *claim) {
	if l.snapshot != nil {
		l.snapshot.note(r)
	}
	if r.headless {
		l.needHead(r)
	}
	u := extend(&l.undos)
	u.claim, u.slot, u.touched, u.replaced = c, c.Owner.slot, r.touched, false
	u.last = r.last
	r.touched = l.work.index
}
func (l *lane) fastClose(f *framed, u *listed, req *request) bool {
	c := &req.few[0]
	if wire.Verb(f.ops[u.at]) != wire.Release || len(req.claims) != 1 || req.cross != nil || req.job != nil || !c.Alone() {
		return false
	}
	r, s := l.record(c), f.session
	if r.once || r.valueLen == 0 || r.last.Kind() != lock.Taken {
		return false
	}
	u.fate, l.closed = done, append(l.closed, req)
	s.requests.Delete(req.op)
	s.tickets--
	s.locked -= int(r.nameLen) + toCopy(c, r)
	l.journalStep(r, c)
	r.last.ReleaseAlone(&r.head)
	l.hashLater(r)
	l.queues[r.queue] = queue{}
	l.idle, r.queue = append(l.idle, r.queue), 0
	return true
}
func (l *lane) fastOpen(f *framed, u *listed, op *wire.Op, hashes []hashed) bool {
	s := f.session
	if op.Verb != wire.Acquire || len(op.Terms) > 0 {
		return false
	}
	for i := range hashes {
		if hashes[i].guess.valueLen == 0 {
			return false
		}
	}
	if l.frame = f; !bound && l.refusal(s, op, hashes) != 0 {
		return false
	}
	u.fate = done
	req := l.newRequest(s, op.Number, len(hashes))
	s.requests.Put(op.Number, req)
	req.countTickets(1)
	for i := range hashes {
		r, c := hashes[i].guess, &req.claims[i]
		c.Mode, c.Position, c.Owner = op.Claims[i].Mode, uint16(i), owner{request: req, slot: r.slot}
		s.locked += int(r.nameLen) + toCopy(c, r)
		l.journalStep(r, c)
		s.drawn++
		req.held++
		mark, b := s.part.Mark(), l.table.arena.bytes(r.blob, r.blobLen())
		s.part.Taken(&r.last, c.Mode, op.Number, uint16(i), f.sent, b[:r.nameLen], b[r.nameLen:])
		c.Ticket = r.last.TakeAlone(&r.head, c.Mode, op.Number, uint16(i), f.sent)
		l.hashLater(r)
		h := l.unhashed.last()
		h.part, h.item = s.part, mark
		l.queue(r).SetAlone(c)
	}
	return true
}
