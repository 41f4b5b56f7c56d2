package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A home may have no room to remember a commit for its pins. The locks are then still held, and nothing is written.

// postponed has the commits that wait for that room, oldest first.
type postponed struct {
	requests []*Request
	pause    time.Duration
	at       time.Duration
}

func (r *Request) decides() bool {
	return r.closing == wire.Commit && r.Op.Rest != nil && r.Op.Rest.Across != nil && !r.isPin()
}

// postponing tells the leg whether its commit waits. One whose caller has given up is lost, and so leaves as a release.
func (r *Request) postponing(waits bool) {
	if leg, ok := r.Watcher.(Leg); ok && (leg.Postponed(waits) || leg.Broken()) {
		r.lose()
	}
}

// Reconsider follows the withdrawal of a commit that is postponed.
func (s *Session) Reconsider() { s.across.postponed.at = 0 }

func (s *Session) postpone(r *Request) {
	p := &s.across.postponed
	if len(p.requests) == 0 {
		p.at = s.now + max(p.pause, forgetWithin)
	}
	r.sent, p.requests = false, append(p.requests, r)
	s.patience.expect(r.RunBy)
	if r.postponing(true); r.lost {
		s.Reconsider()
	}
}

// stepPostponed sends about one request's worth of bytes again after each pause, since the log keeps even what it refuses.
func (s *Session) stepPostponed() time.Duration {
	p := &s.across.postponed
	if len(p.requests) == 0 {
		return s.never()
	}
	if s.now < p.at {
		return p.at
	}
	waiting, bytes := p.requests[:0], 0
	for _, r := range p.requests {
		switch r.postponing(bytes >= wire.MaxRequest); {
		case r.lost || r.finished:
			s.outbox.close(r) // as a release
		case bytes < wire.MaxRequest:
			bytes += r.Op.Rest.Across.Legs.Size()
			s.outbox.close(r)
		default:
			waiting = append(waiting, r)
		}
	}
	clear(p.requests[len(waiting):])
	p.requests, p.pause = waiting, min(2*max(p.pause, forgetWithin), longestPostponement)
	p.at = s.now + p.pause
	return p.at
}

// madeRoom follows a Forget.
func (p *postponed) madeRoom(now time.Duration) { p.pause, p.at = 0, min(p.at, now+forgetWithin) }
