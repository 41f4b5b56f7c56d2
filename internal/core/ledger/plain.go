package ledger

import (
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes the express steps of the commonest operations, a run of them at a time: plain ones, on records that
// have a short value. A call costs about 30 instructions, and calls were most of a step. So the limits
// are checked once for a run, and its loops call little. All else goes to take, untouched. See journal/replay-in-a-burst.md.

const (
	// A plain record's name and value take at most this. With more, copying and hashing them outweighs the calls.
	plainBytes = 512
	// mostForPlain bounds what one plain claim adds to any sum that a limit is compared with: its ticket and undo, its grant, and what it locks.
	mostForPlain = perTicket + undoPerTicket + 2*len(wire.Packed{}) + 2*plainBytes
)

// takeRun does a run of plain operations.
func (l *Ledger) takeRun(u *upcoming) {
	if u.frame != l.frame {
		l.enterFrame(u.frame)
	}
	for i := u.run.first; i < u.run.end; i++ {
		op := &l.ahead.plain.Ops[i]
		switch {
		case l.General != 0 && l.takesGeneral():
		case op.Verb == wire.Release:
			if l.releaseLone(u.frame.session, op.Number) {
				continue
			}
		case l.drawPlain(u, op):
			continue
		}
		l.ahead.plain.Fill(&u.op, op, u.frame.ops)
		l.take(u, l.ahead.hashesOf(u, op))
		u.run.admitted = false
	}
}

func (a *ahead) hashesOf(u *upcoming, op *wire.PlainOp) []hashed {
	return a.hashes[int(u.hashes)+int(op.First-u.run.firstClaim):][:op.End-op.First]
}

// admitsAllPlain reports whether admitsAtOnce would pass a run's claims from one on, if their records are plain.
func (l *Ledger) admitsAllPlain(u *upcoming, from uint16) bool {
	s, claims := u.frame.session, int(u.run.endClaim-from)
	bytes := claims * mostForPlain
	return s.rights.IsZero() && l.may(s, cluster.Reader) && l.hasRoomFor(s, claims, bytes) && s.toRead()+bytes <= l.mostGranted()
}

// isPlain reports whether r is free and has its head, and a short value. Such a record cannot lapse.
func (r *record) isPlain() bool {
	return r.queue == 0 && !r.headless && !r.mayLapse() && !r.apart && uint32(r.nameLen)+r.valueLen <= plainBytes
}

// drawPlain is openLone or pass for a request, unless one of its records is not plain or a limit is near.
func (l *Ledger) drawPlain(in *upcoming, op *wire.PlainOp) bool {
	f, hashes := in.frame, l.ahead.hashesOf(in, op)
	s, claims, exclusive := f.session, l.ahead.plain.Claims[op.First:][:len(hashes)], false
	for i := range claims {
		r, c := hashes[i].guess, &claims[i]
		if r == nil || !r.isPlain() || string(l.table.name(r)) != string(c.Name(f.ops)) {
			return false
		}
		exclusive = exclusive || c.Mode == lock.Exclusive
	}
	if op.Number <= s.lastOp || exclusive && !s.start.Role.May(cluster.Worker) {
		return false
	}
	if in.run.admitted = in.run.admitted || l.admitsAllPlain(in, op.First); !in.run.admitted {
		return false
	}
	s.lastOp = op.Number
	l.count(s, len(claims))
	step := wire.AloneStep{Kind: lock.Read, Op: op.Number}
	if op.Verb == wire.Acquire {
		step.Kind, s.granted = lock.Taken, s.granted || exclusive || len(claims) > 1
		s.countTickets(len(claims), 1)
	}
	var last *lone
	for i := range claims {
		r, c := hashes[i].guess, &claims[i]
		l.beforeStep(r)
		l.needUndo()
		u := l.nextUndo()
		u.note(r, s)
		u.last.Set(&r.last)
		step.Mode, step.Claim = c.Mode, uint16(i)
		r.last.DrawAlone(step, &r.head, l.sentOn(r, c.Mode))
		l.needUnhashed()
		e := l.unhashed.add(r)
		r.touched, e.part, e.item = l.work.index, s.part, s.part.Mark()
		if s.part.ShortGrant(&r.last, &u.last, l.table.blob(r), int(r.nameLen)); step.Kind == lock.Read {
			continue
		}
		t := l.addLone(r, s, l.work.beats, 0)
		if s.locked += int(r.nameLen) + toCopy(c.Mode, r); last == nil {
			s.requests.lone.Put(op.Number, t)
		} else {
			last.next = t
		}
		last = t
	}
	return true
}
