package coordinator

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a frame out of the batches while it might pass a write that the leader lacks. Its session's later frames wait with it.

type postponed struct {
	frames []*arrival
	from   map[signer]uint64 // the first such frame's number
	lookAt time.Duration
}

func (p *postponed) note(a *arrival) {
	if first, ok := p.from[a.signer()]; !ok || a.Number < first {
		p.from[a.signer()] = a.Number
	}
}

func (p *postponed) precedes(a *arrival) bool {
	if len(p.from) == 0 {
		return false
	}
	first, ok := p.from[a.signer()]
	return ok && first <= a.Number
}

// tooSoon reports whether a frame must wait on its own account.
func (c *Coordinator) tooSoon(a *arrival) bool {
	return !c.term.gate.Passes(a.Frame, 0, c.now) && c.mayStamp(a.Frame)
}

// postpone is given each frame that a batch would take, and reports whether it has kept that back.
func (c *Coordinator) postpone(a *arrival) bool {
	p := &c.intake.postponed
	if !c.tooSoon(a) && !p.precedes(a) {
		return false
	}
	if a.checked = a.checked || c.Screen([]wire.Frame{*a.Frame})[0]; !a.checked {
		return false // a forgery must keep no true frame waiting
	}
	a.postponed, p.frames = true, append(p.frames, a)
	p.note(a)
	return true
}

// stepPostponed puts the frames that may go now at the head of their queues.
func (c *Coordinator) stepPostponed() {
	in, p := &c.intake, &c.intake.postponed
	c.term.gate.Update(func(n int) (int64, bool) {
		w := &c.witnesses[n]
		return w.Horizon, c.up(w) && w.Standing == wire.Good
	})
	if len(p.frames) == 0 || c.now < p.lookAt {
		return
	}
	p.lookAt = c.now + followEvery
	clear(p.from)
	for _, a := range p.frames {
		if c.tooSoon(a) {
			p.note(a)
		}
	}
	var ready []*arrival
	p.frames = slices.DeleteFunc(p.frames, func(a *arrival) bool {
		switch a.postponed = p.precedes(a); {
		case a.postponed:
		case a.offered:
			in.offered = append(in.offered, a)
		default:
			ready = append(ready, a)
		}
		return !a.postponed
	})
	in.ready, in.ahead = slices.Insert(in.ready, 0, ready...), in.ahead+len(ready)
}

// inquire sends the questions that postponed frames have raised.
func (c *Coordinator) inquire() {
	c.term.gate.Ask(c.now, func(n int, m *wire.Inquiry) { c.env.Send(core.Witness(n), m) })
}

func (c *Coordinator) receiveClearance(n int, m *wire.Clearance) {
	if c.term != nil && c.term.gate.Hear(n, m) {
		c.intake.postponed.lookAt = 0
	}
}
