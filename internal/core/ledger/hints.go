package ledger

import (
	"encoding/binary"

	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Hints finds what belongs to most sessions with one load, whose place is known ahead. A map's is not, so
// its cache misses hardly overlap. Ids that collide, by chance or by design, only fall back on the map.
// Its length is a power of two.
type Hints[T any] []*T

// Of returns a session's cell, which may have what belongs to another.
func (h Hints[T]) Of(id *wire.SessionID) **T {
	return &h[binary.LittleEndian.Uint32(id[8:])&uint32(len(h)-1)]
}

// Add is also told how many sessions there are.
func (h *Hints[T]) Add(id *wire.SessionID, value *T, sessions int) {
	if len(*h) < 8*sessions {
		*h = make(Hints[T], 2*len(*h)) // look-ups fill it again
	}
	*h.Of(id) = value
}

// Remove leaves another session's hint alone.
func (h Hints[T]) Remove(id *wire.SessionID, value *T) {
	if cell := h.Of(id); *cell == value {
		*cell = nil
	}
}

// findSessions gives each frame's session, or nil, and fetches what a frame needs of it.
func (l *Ledger) findSessions(frames []wire.Frame, sessions []*session) {
	var sum byte
	for i := range frames {
		sum += prefetch.Value(&frames[i])
	}
	for i := range frames {
		sessions[i] = *l.hints.Of(&frames[i].Session)
	}
	for _, s := range sessions {
		if s != nil {
			sum += prefetch.Value(&s.start) + prefetch.Value(&s.inBatch)
		}
	}
	prefetch.Keep(sum)
	for i := range sessions {
		sessions[i] = l.hinted(&frames[i].Session)
	}
}

// hinted returns a session, or nil.
func (l *Ledger) hinted(id *wire.SessionID) *session {
	s := *l.hints.Of(id)
	if s == nil || s.stamp.Session != *id {
		if s = l.sessions[*id]; s != nil {
			*l.hints.Of(id) = s
		}
	}
	return s
}
