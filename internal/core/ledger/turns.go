package ledger

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs the jobs of a line in their order. Only a job that ends at once gives the next its turn, so no job waits for another
// here, and the ledger may forget a line at any time. Its client then begins a new one with the first job that has no ending.

// So many lines can be under way at once, if their numbers fall well.
const lineSlots = 256

// turn is the one that a session's line has come to.
type turn struct {
	session wire.SessionID
	wire.Turn
}

// turns are by their lines' numbers. It is nil until a job has had one.
type turns []turn

func (all *turns) slot(line uint64) *turn {
	if *all == nil {
		*all = make(turns, lineSlots)
	}
	return &(*all)[line%lineSlots]
}

// applyInTurn is acquire for an Apply with a Turn.
func (l *Ledger) applyInTurn(s *session, op *wire.Op, hashes []hashed) wire.Answer {
	own := turn{s.stamp.Session, op.Plan.Turn}
	slot := l.lines.slot(own.Line)
	if own.Place > 0 && *slot != own {
		return wire.Busy
	}
	answer := l.acquire(s, op, hashes)
	if l.hasEnded(s, op, answer) {
		was := *slot
		l.onUndo(func() { *l.lines.slot(own.Line) = was })
		*slot = own
		slot.Place++
	}
	return answer
}

// hasEnded reports whether a job has just been told that it is done, refused, failed or called off.
func (l *Ledger) hasEnded(s *session, op *wire.Op, answer wire.Answer) bool {
	if answer == 0 && s.requests.firm.Get(op.Number) == nil { // it has run, and its id's value says how
		if memo, spent := l.ids.find(l.searchFor(op.Claims[0].Name)); spent {
			answer = l.repeat(memo, op.Plan.Memo.OfApply())
		}
	}
	return answer == wire.Spent || answer == wire.Refused || answer == wire.Failed || answer == wire.CalledOff
}

// used lists the turns that a snapshot has.
func (all turns) used() (some []turn) {
	for _, t := range all {
		if t.Line != 0 {
			some = append(some, t)
		}
	}
	return some
}

func (all *turns) code(c *codec.Coder) {
	some := all.used()
	codec.List(c, &some, func(t *turn, c *codec.Coder) {
		t.session.Code(c)
		t.Code(c)
	})
	if c.Reading() {
		*all = nil
		for _, t := range some {
			*all.slot(t.Line) = t
		}
	}
}
