package ledger

import (
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has what a worker does to a transfer across shards, and fact.go
// what happens when it does not finish. The rules are those of models/commit.
// A session is not forgotten while it has an orphan or a remembered commit.

// crossing is the state of a request that has to do with another shard, or with a full one.
type crossing struct {
	home     wire.Ref
	hasHome  bool
	orphan   bool
	barred   *wire.Ref   // a pin that it cannot commit with; see bars.go
	aborted  bool        // it cannot commit with any
	warned   bool        // it was drawn in a full shard
	frozen   bool        // it is a pin that was drawn in a frozen shard, so only its home's word writes it
	reserved uint32      // bytes by which it may grow a full shard
	leg      feed.Digest // see legID
}

// remembered is a commit at home whose pins may not have their writes yet.
type remembered struct {
	at   int64     // uptime
	legs []byte    // encoded, so that it is one allocation and keeps no batch alive
	owed []owedLeg // one for each of those
}

type owedLeg struct {
	debt
	noted feed.Digest // the ID under which the change feed has it, or zero
}

func newRemembered(at int64, legs wire.Legs) remembered {
	return remembered{at: at, legs: codec.Append(make([]byte, 0, legs.Size()), &legs), owed: owedFor(legs)}
}

func owedFor(legs wire.Legs) []owedLeg {
	owed := make([]owedLeg, len(legs))
	for i := range legs {
		owed[i].debt = debtOf(legs, i)
	}
	return owed
}

func (m remembered) decode() (legs wire.Legs) {
	if m.legs != nil {
		assert(codec.Decode(m.legs, &legs) == nil, "remembered legs do not parse")
	}
	return legs
}

func (req *request) hasHome() bool { return req.cross != nil && req.cross.hasHome }

func (req *request) isOrphan() bool { return req.cross != nil && req.cross.orphan }

// pinned reports whether only the transfer's outcome may end a request. A
// request that still waits cannot be part of a commit, and leaves like any other.
func (req *request) pinned() bool { return req.hasHome() && req.holds() }

func (l *Ledger) ref(req *request) wire.Ref {
	return wire.Ref{Shard: l.shard, Session: req.session.stamp.Session, Op: req.op}
}

func (l *Ledger) orphan(req *request) wire.Fact {
	s := req.session
	f := wire.Fact{Kind: wire.IsOrphan, Home: req.cross.home, Pin: l.ref(req), Key: s.key}
	if l.has(wire.OrphansNameSigner) && s.showsSigner() {
		f.Kind, f.Key = wire.IsSignersOrphan, s.start.Signer
	}
	return f
}

// pin is acquire for a request that names its home.
func (l *Ledger) pin(s *session, op *wire.Op, hashes []hashed) wire.Answer {
	if !l.mayPin(s, op) {
		return wire.Nonsense
	}
	answer := l.acquire(s, op, hashes)
	if answer == 0 {
		l.makePin(s.requests.Get(op.Number), op)
	}
	return answer
}

// mayPin reports whether the home that op names could decide it. A home would not heed
// the orphan of a session that has yet to show its client's signer, and could commit without it.
func (l *Ledger) mayPin(s *session, op *wire.Op) bool {
	return l.mayBeHome(op.Across.Home.Shard) && (!l.has(wire.OrphansNameSigner) || !s.oneSigner() || s.showsSigner())
}

// makePin gives a request that has just been opened its home.
func (l *Ledger) makePin(req *request, op *wire.Op) {
	req.cross = &crossing{home: op.Across.Home, hasHome: true, warned: l.fullFor(req.session), frozen: l.freeze.state != cluster.Thawed}
	l.notePinned(req)
}

// decide commits a whole transfer at its home.
func (l *Ledger) decide(s *session, op *wire.Op) wire.Answer {
	req, legs := s.requests.Get(op.Number), op.Across.Legs
	switch {
	case req == nil:
		return wire.NotOpen
	case req.pinned():
		return l.abandon(s, op.Number)
	case !l.mayBeLegs(legs):
		return wire.Nonsense
	case !l.may(s, cluster.Worker):
		return wire.Denied
	case req.barredFrom(legs):
		return wire.Orphaned
	}
	if refusal := l.commitRefusal(req, op.Writes); refusal != 0 {
		return refusal
	}
	if l.missed(op.Deadline) {
		return wire.Late
	}
	if !l.takesRoomFor(req, legs) {
		if !l.has(wire.OneAnswerToDecide) {
			l.answer(s, op.Number, wire.Full)
		}
		return wire.Overloaded
	}
	l.rememberLegs(s, req.op, legs, op.Writes)
	l.close(req, committed, op.Writes)
	return 0
}

func (l *Ledger) takesRoomFor(home *request, legs wire.Legs) bool {
	owed := make([]debt, 0, 4)
	for i := range legs {
		owed = append(owed, debtOf(legs, i))
	}
	return l.takesRoom(home, owed)
}

// rememberLegs must come just before the home's own writes.
func (l *Ledger) rememberLegs(s *session, home uint64, legs wire.Legs, own []wire.Write) {
	m := newRemembered(l.uptime.total, legs)
	l.noteLegs(s, home, m, legs, own)
	l.remember(s, home, remembered{}, m)
}

// forgetLegs drops a commit, if it is remembered.
func (l *Ledger) forgetLegs(s *session, op uint64) {
	if m := s.remembered[op]; m.legs != nil {
		l.noteForgotten(s, m.owed)
		l.remember(s, op, m, remembered{})
	}
}

// mayBeHome reports whether a shard can decide this one's pins.
func (l *Ledger) mayBeHome(shard uint16) bool {
	return shard < l.shard || shard > l.shard && int(shard) < len(l.file.Shards) && l.has(wire.Posts)
}

// mayBeLegs reports whether this shard can decide each leg's pin.
func (l *Ledger) mayBeLegs(legs wire.Legs) bool {
	return !slices.ContainsFunc(legs, func(leg wire.Leg) bool {
		shard := leg.Pin.Shard
		return shard == l.shard || int(shard) >= len(l.file.Shards) || shard < l.shard && !l.has(wire.Posts)
	})
}

// remember replaces what is kept for a commit. Either may have no legs.
func (l *Ledger) remember(s *session, op uint64, was, now remembered) {
	l.touch(s)
	s.keepBytes(len(now.legs) - len(was.legs))
	s.owed += len(now.legs) - len(was.legs)
	if s.keep(op, was, now); now.legs != nil && len(s.remembered) == 1 {
		l.crossed[s] = true
	}
	l.onUndo(func() { s.keep(op, now, was) })
}

// A session's map of commits is made anew once it has held more than this many, and has shrunk by this factor.
const smallMap = 32

func (s *session) keep(op uint64, was, m remembered) {
	s.owe(was.owed, -1)
	s.owe(m.owed, 1)
	switch {
	case m.legs == nil:
		delete(s.remembered, op)
		// A Go map keeps the room of its fullest moment, which nobody is charged for.
		if s.fullest > smallMap && len(s.remembered) < s.fullest/smallMap {
			s.remembered, s.fullest = maps.Collect(maps.All(s.remembered)), 0
		}
	case s.remembered == nil:
		s.remembered = map[uint64]remembered{op: m}
	default:
		s.remembered[op] = m
	}
	s.fullest = max(s.fullest, len(s.remembered))
}

// abandon leaves a pin to the witnesses, who fetch its outcome from the home.
func (l *Ledger) abandon(s *session, op uint64) wire.Answer {
	req := s.requests.Get(op)
	switch {
	case req == nil:
		return wire.NotOpen
	case !req.pinned():
		return wire.Nonsense
	case !req.isOrphan():
		req.cross.orphan = true
		s.orphans, s.orphanage, l.crossed[s] = s.orphans+1, s.orphanage.with(req), true
		l.onUndo(func() { req.cross.orphan, s.orphanage = false, nil })
		if s.orphans <= orphanWindow {
			l.state(l.orphan(req))
		}
	}
	return wire.Orphaned
}

// oneSigner reports whether all the sessions of s's client have its signer. Every client has said so since CosignedStarts.
func (s *session) oneSigner() bool { return s.cosigned || s.start.ShortNamesSigner() }

// showsSigner reports whether that signer has also signed for s. A first frame without a cosignature could name any.
func (s *session) showsSigner() bool { return s.cosigned || s.oneSigner() && s.stamp.Frame > 1 }
