package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds a session to its credential's prefixes, and lets it change to a renewed credential.

// trespass refuses an operation that names anything outside the session's prefixes, or comes after its expiry. It must come
// before any look at a record or an id, or the choice of answer would tell something about that.
func (l *Ledger) trespass(s *session, op *wire.Op) wire.Answer {
	switch {
	case l.pastExpiry(s) && !l.barred(s) && !windsUp(op.Verb):
		return wire.Expired
	case wire.Outside(s.rights, op.Claims) == nil:
		return 0
	case l.barred(s):
		return wire.Denied
	}
	return wire.Forbidden
}

// windsUp picks what an expired session may still send. See commitRefusal for its commits.
func windsUp(v wire.Verb) bool {
	return v.Commits() || v == wire.Release || v == wire.Abandon || v == wire.Forget || v == wire.Cite || v == wire.Renew
}

// checked is a renewal whose signature the batch has looked at.
type checked struct {
	credential cluster.Credential
	enrolled   bool
}

// renew checks a signature while the whole shard waits. So a batch checks one for each key, and answers Busy to any other.
// It also answers Busy while the session has a gateway that could not carry it under the new credential.
func (l *Ledger) renew(s *session, r *wire.Renewal) wire.Answer {
	start, badge := s.start, s.badge
	renewed := start
	renewed.Rights, renewed.Enrolment = r.Rights, r.Enrolment
	credential := renewed.Credential(s.key)
	if l.barred(s) || r.Role != start.Role || l.expired(r.Rights.Within(l.newest[s.key])) {
		return wire.Denied
	}
	if l.work.renewals == nil {
		l.work.renewals = map[sig.PublicKey]checked{}
	}
	first, known := l.work.renewals[s.key]
	if !known {
		first = checked{credential, l.file.Enrolled(credential)}
		l.work.renewals[s.key] = first
	}
	switch {
	case first.credential != credential:
		return wire.Busy
	case !first.enrolled:
		return wire.Denied
	case renewed != start && !l.keepsWithin(s, r.Rights):
		l.work.renewals[s.key] = checked{} // one look through its tickets is enough for a batch
		return wire.Busy
	}
	s.start, s.badge = renewed, new(r.Badge)
	l.onUndo(func() { s.start, s.badge = start, badge })
	l.noteNewest(s.key, s.start.Rights)
	l.confine(s)
	l.serve(s)
	return wire.Done
}

func (l *Ledger) keepsWithin(s *session, rights cluster.Rights) bool {
	if g := l.carrier(s); g != nil && !g.rights.Covers(rights) {
		return false
	}
	return l.has(wire.NarrowerRightsBind) || !slices.ContainsFunc(s.requests.Sorted(), func(req *request) bool { return l.outside(req, rights) })
}

// outside reports whether a request names anything that some rights do not allow.
func (l *Ledger) outside(req *request, rights cluster.Rights) bool {
	for i := range req.claims {
		c := &req.claims[i]
		if wire.Outside(rights, []wire.Claim{{Mode: c.Mode, Name: l.table.name(l.record(c))}}) != nil {
			return true
		}
	}
	return false
}

// isLock reports whether a request has been given all that it ever will be, and does nothing more until its session's next operation.
func (req *request) isLock() bool { return req.holds() && req.job == nil }

// carrier returns the gateway's session that s has named, if that may read all that s may. Otherwise it is nil.
func (l *Ledger) carrier(s *session) *session {
	if s.via == nil {
		return nil
	}
	g := l.sessions[*s.via]
	if g == nil || g.start.Role != cluster.Gateway || l.barred(g) || l.outlived(g) || !g.rights.Covers(s.start.Rights) {
		return nil
	}
	return g
}
