package hold

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file notices a gateway whose next bundle waits, as it does behind a listed write. None of its workers' frames can pass that.

// Stalled reports whether a link is a gateway's that is kept waiting, or has been within a span.
func (r *Rule) Stalled(link core.Peer, within time.Duration) bool {
	s, now := r.byLink[link.N], r.witness.Now()
	return link.Role == cluster.Gateway && s != nil && (s.stalls(now) || s.stalled != 0 && now-s.stalled < within)
}

// stalls counts only the frame that follows the log. One that no leader could stamp is refused once it is late.
func (s *session) stalls(now time.Duration) bool {
	next := s.at(s.stamped + 1)
	return s.placed && s.stamped > 0 && next != nil && now-next.came > Patience
}
