package ledger

import (
	"math/bits"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is the ledger's main loop. It runs a batch's operations in the order of the frames.

// run does each frame's operations, up to the first that does not parse.
func (l *Ledger) run() {
	if !l.has(wire.OnePass) {
		l.runPasses()
		return
	}
	l.resume()
	for i := range l.work.frames {
		for f, at := &l.work.frames[i], 0; at < len(f.ops); {
			if next := l.addRunToGroup(f, at); next > at {
				at = next
			} else {
				at = l.addToGroup(f, at, nil, (*Ledger).take)
			}
		}
	}
	l.runGroup((*Ledger).take)
	l.leaveFrame()
}

// resume does what earlier batches have left, and what this one's frames have changed by being accepted.
func (l *Ledger) resume() {
	l.dismissUnentitled()
	l.resumeStalled()
	l.runReady()
}

func (l *Ledger) take(u *upcoming, hashes []hashed) {
	s, op := u.frame.session, &u.op
	if u.frame != l.frame {
		l.enterFrame(u.frame)
	}
	if u.broken || asks(op) && op.Number <= s.lastOp {
		l.answer(s, op.Number, wire.Nonsense)
		return
	} else if asks(op) {
		s.lastOp = op.Number
		l.lookUp(op, hashes)
	}
	answer, taken := wire.Answer(0), false
	if !l.takesGeneral() {
		answer, taken = l.takeExpress(s, op, hashes)
	}
	if !taken {
		s.charge(0) // so that no limit sees which of the earlier operations were express
		answer = l.do(s, op, hashes)
	}
	if answer != 0 {
		l.answer(s, op.Number, answer)
	}
	if op.Echoes() {
		l.echo(s, op, answer)
	}
	if !taken {
		l.runReady()
	}
}

// takesGeneral moves on to the next bit of General.
func (l *Ledger) takesGeneral() bool {
	l.General = bits.RotateLeft64(l.General, 1)
	return l.General&1 != 0
}

// mayTakeExpress is for the steps of an operation that the general rules have taken.
func (l *Ledger) mayTakeExpress() bool { return l.General&1 == 0 }

// asks reports whether an operation is a new request, whose number must rise.
func asks(op *wire.Op) bool {
	return len(op.Claims) > 0 && op.Verb != wire.Look || op.Verb == wire.Open
}

// enterFrame must come before a frame's first operation that runs in order.
func (l *Ledger) enterFrame(f *framed) {
	l.leaveFrame()
	l.frame, f.full = f, l.full(f.session)
}

// leaveFrame charges the session whose frame has run, so that no later limit sees which of its operations were express.
func (l *Ledger) leaveFrame() {
	if l.frame != nil {
		l.frame.session.charge(0)
	}
}

// lookUp finds an operation's records once, for all the rules that ask.
func (l *Ledger) lookUp(op *wire.Op, hashes []hashed) {
	for i := range hashes {
		l.table.settle(op.Claims[i].Name, &hashes[i])
	}
}
