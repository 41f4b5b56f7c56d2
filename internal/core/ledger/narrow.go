package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds all of a key's sessions to the first credential that the shard has seen with the key's highest serial.
// A lock outside that commits nothing. It is not taken away, since its holder may still trust its lease.

// An honest client releases such a lock one lease after it is told. This leaves it time for a failover as well.
const releaseWithin = 10 * time.Second

// forfeit is such a lock.
type forfeit struct {
	op uint64
	by int64 // the log's age from which it gets its session barred
}

func (f *forfeit) code(c *codec.Coder) {
	codec.U64(c, &f.op)
	codec.U64(c, &f.by)
}

// noteSerial is given each session that has a new credential.
func (l *Ledger) noteSerial(s *session) {
	if s.start.Rights.Serial() <= l.newest[s.key].Serial() {
		return
	}
	l.newest = maps.Clone(l.newest)
	l.newest[s.key] = s.start.Rights
	for _, other := range byID(s.quota.sessions) {
		l.confine(other)
	}
}

// confine works out a session's rights again.
func (l *Ledger) confine(s *session) {
	was, now := s.rights, s.start.Rights.Within(l.newest[s.key])
	if now == was {
		return
	}
	if s.rights = now; l.has(wire.NarrowerRightsBind) {
		l.work.narrowed = append(l.work.narrowed, s)
	}
	l.onUndo(func() { s.rights = was })
	if now.Expires() != 0 {
		l.nextExpiry = min(l.nextExpiry, now.Expires())
	}
}

// endOutside turns away the waiting requests that a session's rights no longer allow, and tells it of such locks.
func (l *lane) endOutside(s *session) (ended []*request) {
	was, told := s.forfeits, map[uint64]bool{}
	l.onUndo(func() { s.forfeits = was })
	for _, f := range was {
		told[f.op] = true
	}
	for _, req := range s.requests.Sorted() {
		switch {
		case told[req.op] || req.isOrphan() || !l.outside(req, s.rights):
		case !req.isLock():
			ended = append(ended, l.turnAway(req, wire.Forbidden))
		default:
			l.answer(s, req.op, wire.Forfeited)
			s.forfeits = append(s.forfeits, forfeit{req.op, l.age + int64(s.start.Lease+releaseWithin)})
			// A home knows no names. Asked as for an orphan, it can no longer commit with the pin, which stays locked all the same.
			if req.pinned() {
				l.state(l.orphan(req))
			}
		}
	}
	return ended
}

// keepsForfeit reports whether a session, which the batch has touched, is overdue with a release. It would otherwise keep that lock for ever.
func (l *Ledger) keepsForfeit(s *session) bool {
	was := s.forfeits
	due := slices.IndexFunc(was, func(f forfeit) bool { return f.by > l.age })
	if due < 0 {
		due = len(was)
	}
	if due == 0 {
		return false
	}
	s.forfeits = was[due:]
	l.onUndo(func() { s.forfeits = was })
	return slices.ContainsFunc(was[:due], func(f forfeit) bool {
		req := s.requests.Get(f.op)
		return req != nil && !req.isOrphan() && l.outside(req, s.rights)
	})
}

func (it *item) codeNewest(c *codec.Coder) {
	key := &it.client.Key
	c.Fixed(key[:])
	rights := it.l.newest[*key]
	if rights.Code(c); c.Reading() {
		it.l.newest[*key] = rights
	}
}

func (it *item) codeForfeits(c *codec.Coder) {
	if c.Require(it.session != nil, "forfeits without a session"); c.Err() == nil {
		codec.List(c, &it.session.forfeits, (*forfeit).code)
	}
}
