package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds all of a key's sessions to the newest of its credentials that the shard has seen, from an operator or from the key itself.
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

// narrow takes a credential from an operator, as revoke takes an order. It answers Refused if a later one stays in force.
func (l *Ledger) narrow(by *session, c cluster.Credential) wire.Answer {
	switch {
	case !l.may(by, cluster.Operator):
		return wire.Denied
	case c.Rights.HasSerial() && l.newest[c.Key] == c.Rights:
		return wire.Done
	case l.newest[c.Key].Newest(c.Rights) == l.newest[c.Key]:
		return wire.Refused
	case !l.file.FromOwner(c):
		l.bar(by)
		return wire.Denied
	}
	if l.setNewest(c.Key, l.newest[c.Key].Newest(c.Rights)); l.newest[c.Key] != c.Rights {
		return wire.Refused
	}
	return wire.Done
}

// noteNewest is given each credential that a session takes up. A key that never had a limit needs no entry.
func (l *Ledger) noteNewest(key sig.PublicKey, rights cluster.Rights) {
	was, limited := l.newest[key]
	if now := was.Newest(rights); now != was && (limited || !now.IsZero()) {
		l.setNewest(key, now)
	}
}

func (l *Ledger) setNewest(key sig.PublicKey, rights cluster.Rights) {
	l.newest = maps.Clone(l.newest)
	l.newest[key] = rights
	if a := l.quotas[key]; a != nil {
		for _, s := range byID(a.sessions) {
			l.confine(s)
		}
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

// barOverreach ends a gateway's credential if it has carried a worker that only its replaced certificate covers.
// The worker goes by that certificate, and would go on giving it requests for as long as it completes rounds.
func (l *Ledger) barOverreach(bundle *wire.Frame) {
	g := l.sessions[bundle.Session]
	if g == nil || g.rights.Covers(g.start.Rights) || l.barred(g) {
		return
	}
	for i := range bundle.Bundled {
		if s := l.sessions[bundle.Bundled[i].Session]; s != nil && g.start.Rights.Covers(s.start.Rights) && !g.rights.Covers(s.start.Rights) {
			l.endCredential(g)
			return
		}
	}
}

// endOutside turns away the waiting requests that a session's rights no longer allow, and tells it of such locks.
func (l *Ledger) endOutside(s *session) (ended []*request) {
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
