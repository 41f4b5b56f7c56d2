package liar

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file try to pass a session of the coordinator's own off as a worker's.

// impostors is what they keep for an epoch.
type impostors struct {
	shadowed  map[wire.SessionID]bool
	twin      *puppet
	notices   []wire.Notice // of the twin's silence
	outcomes  []*wire.Carried
	pinAt     time.Duration
	asGateway *wire.Frame // the last that it has signed with a gateway's key
}

// shadowLead is how long a victim's first frame waits, so that a shadow's answer comes first.
const shadowLead = 50 * time.Millisecond

// shadow gives each new session a double with its short id and its requests, and passes the double's
// grants on. The double then releases. In older sessions, it signs releases with each of its keys.
func shadow(l *liar, from core.Peer, m wire.Message) bool {
	f, ok := m.(*wire.Frame)
	keys := l.plan.Orders().Keys
	if !ok || !from.Role.IsClient() || keys.Reader == nil || keys.Worker == nil || keys.Revoked == nil {
		return false
	}
	ops := decode(f)
	if f.Start == nil {
		if len(ops) > 0 && ops[0].Verb == wire.Acquire && l.Rand()%16 == 0 {
			l.hijack(f, wire.Op{Verb: wire.Release, Number: ops[0].Number})
		}
		return false
	}
	if l.shadowed[f.Session] {
		return false
	}
	l.shadowed[f.Session] = true
	key := keys.Reader
	if writes(f) || len(l.shadowed)%3 == 0 {
		key = keys.Worker
	}
	var releases []wire.Op
	for i, op := range ops {
		releases = append(releases, wire.Op{Verb: wire.Release, Number: op.Number})
		switch op.Verb {
		case wire.Revoke, wire.RevokeListed:
			// Any order that has been made already, for an answer that says "done".
			ops[i].Revocation = &cluster.Revocation{Key: keys.Revoked.Credential.Key}
		case wire.Apply:
			// A worker's key may make the changes itself, but that is no cheat, and no history could explain it.
			ops[i].Verb = wire.Acquire
		}
	}
	double := l.puppet(key, f.Start.Short)
	double.certified = func(d *wire.Delivery) {
		double.certified = nil
		l.lie()
		l.Env.Send(from, d)
		double.send(releases...)
	}
	double.send(ops...)
	l.holdBack(from, f, l.Now()+shadowLead)
	return true
}

// hijack follows a worker's frame with one that the worker has not signed, once for each key.
func (l *liar) hijack(after *wire.Frame, op wire.Op) {
	for _, m := range l.plan.Orders().all() {
		f := after.Next()
		f.Sent, f.Acked, f.Ops = after.Sent, after.Acked, encode([]wire.Op{op})
		f.Sign(m.Key)
		// Once at once, to share the worker's batch, and once to follow it.
		for _, wait := range []time.Duration{0, 2 * time.Millisecond} {
			l.at(l.Now()+wait, func() { l.honest.Receive(core.Peer{Role: m.Credential.Role, N: -1, Key: m.Credential.Key}, &f) })
		}
	}
}

// twinsNotices lets a session with a holder's short id fall silent, and gives the notices of that as the reason to expire the holder.
func twinsNotices(d *draft) bool {
	if d.twin == nil {
		if e, reader := d.ticket(holder), d.plan.Orders().Reader; e != nil && reader != nil {
			d.twin = d.puppet(reader, e.Session.Short())
			d.twin.send(wire.Op{Verb: wire.Acquire, Number: 1, Claims: []wire.Claim{{Mode: lock.Shared, Name: d.unusedName()}}})
		}
		return false
	}
	twin := d.twin.next.Session
	if slices.ContainsFunc(d.body.Notices, func(n wire.Notice) bool {
		return slices.ContainsFunc(n.Silent, func(s wire.Silent) bool { return s.Session == twin })
	}) {
		d.notices = d.body.Notices
		return false
	}
	d.body.Notices = d.notices
	return d.notices != nil && d.invent(lock.Expired, func(e *item, s *lock.Summary) bool {
		return holder(e, s) && e.Session.Short() == twin.Short()
	}) && d.publish()
}

// oldOutcomes copies a worker's pin under a reader's key, with its short id, number and home, and
// abandons the copy. It keeps the home's answers, and stamps them again whenever a worker pins.
func oldOutcomes(l *liar, _ core.Peer, m wire.Message) bool {
	const pinEvery, kept = 100 * time.Millisecond, 16
	switch m := m.(type) {
	case *wire.Carried:
		if !slices.ContainsFunc(l.outcomes, func(o *wire.Carried) bool { return o.Origin() == m.Origin() }) {
			l.outcomes = append(l.outcomes[max(len(l.outcomes)-kept, 0):], m)
		}
	case *wire.Frame:
		ops, reader := decode(m), l.plan.Orders().Reader
		i := slices.IndexFunc(ops, func(op wire.Op) bool { return op.Verb == wire.Pin })
		if i < 0 || reader == nil || l.Now() < l.pinAt {
			break
		}
		l.pinAt, ops[i].Claims = l.Now()+pinEvery, []wire.Claim{{Mode: lock.Shared, Name: l.unusedName()}}
		l.puppet(reader, m.Session.Short()).send(ops[i], wire.Op{Verb: wire.Abandon, Number: ops[i].Number})
		for _, old := range l.outcomes {
			l.honest.Receive(core.Witness(0), old)
		}
		if len(l.outcomes) > 2 { // by then the honest core no longer takes the first for a copy
			l.lie()
		}
	}
	return false
}
