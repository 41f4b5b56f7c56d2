package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file relays large frames, to one witness at a time. On a thin uplink, copies side by side
// would all take several times as long. This way most witnesses never need the frame before it is certified.

// large spares the first frame, without which a witness would take the session for a forgotten one. No lock depends on it yet.
func (s *Session) large(f *wire.Frame) bool {
	return f.Number > 1 && f.Large(len(s.relays.witnesses))
}

// owed lists the large frames that have been left out of a witness's relays.
func (s *Session) owed(w *witness) (frames []sentFrame) {
	for _, f := range s.frames {
		if f.Number > w.copied && f.Number <= w.relayed && s.large(f.Frame) {
			frames = append(frames, f)
		}
	}
	return frames
}

// stepLarge gives the next witness its copy once the last has left. A witness must first answer, or one that hangs would keep the turn.
func (s *Session) stepLarge() time.Duration {
	r := &s.relays
	if r.copying != nil && (s.now-r.copiedAt < longestCopy || s.linkQueues()) && s.env.Backlogged(*r.copying) {
		return s.now + core.BacklogEvery
	}
	if r.copying = nil; !slices.ContainsFunc(s.frames, func(f sentFrame) bool { return s.large(f.Frame) }) {
		return s.never()
	}
	next := s.never()
	for i := range r.witnesses {
		switch w := &r.witnesses[i]; {
		case len(s.owed(w)) == 0:
		case s.env.Backlogged(w.Peer):
			next = s.now + core.BacklogEvery
		case w.heard >= s.owed(w)[0].at:
			m, oldest := s.relayOf(0, 0), s.owed(w)[0] // the others may be certified before their turn
			m.Frames, m.Unlinked = []wire.Frame{*oldest.Frame}, false
			w.copied, r.copying, r.copiedAt = oldest.Number, new(w.Peer), s.now
			s.env.Send(w.Peer, m)
			return s.now + core.BacklogEvery
		case r.askedAt < s.owed(w)[0].at:
			s.ask(s.hello())
		}
	}
	return next
}

// repeatLarge begins another turn of copies, once all have left.
func (s *Session) repeatLarge() {
	r := &s.relays
	for i := range r.witnesses {
		if w := &r.witnesses[i]; r.copying == nil && s.mayRepeat(w.Peer) {
			w.copied = 0
		}
	}
}
