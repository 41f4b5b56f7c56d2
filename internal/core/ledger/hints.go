package ledger

import (
	"encoding/binary"

	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// hints finds most sessions with one load, whose place is known ahead. A map's is not, so
// its cache misses hardly overlap. Ids that collide, by chance or by design, only fall back on the map.
type hints []*session

func (h hints) of(id *wire.SessionID) **session {
	return &h[binary.LittleEndian.Uint32(id[8:])&uint32(len(h)-1)]
}

// add is also told how many sessions there are.
func (h *hints) add(s *session, sessions int) {
	if len(*h) < 8*sessions {
		*h = make(hints, 2*len(*h)) // look-ups fill it again
	}
	*h.of(&s.stamp.Session) = s
}

func (h hints) remove(s *session) {
	if cell := h.of(&s.stamp.Session); *cell == s {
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
		sessions[i] = *l.hints.of(&frames[i].Session)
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
	s := *l.hints.of(id)
	if s == nil || s.stamp.Session != *id {
		if s = l.sessions[*id]; s != nil {
			*l.hints.of(id) = s
		}
	}
	return s
}
