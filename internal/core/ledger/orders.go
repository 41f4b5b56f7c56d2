package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs operators' orders: evictions of clients, and revocations of keys. Neither
// takes a lock away. Its holder may still trust its lease, so it leaves by ordinary expiry.

// MaxEvicted is how many evicted clients a shard remembers, in about 2 MB. A frozen client can wake at any
// time, so one is forgotten only when its key is revoked.
const MaxEvicted = 1 << 14

// revocationLock is the record by which revocations of coordinators took turns under rules 2.
const revocationLock = "lockledger/revoke-coordinator"

// Revocations yields the keys that the owner has barred, in no fixed order.
func (l *Ledger) Revocations() iter.Seq[sig.PublicKey] { return maps.Keys(l.revoked) }

// RestoreRevocation bars a key in a Restored ledger, since the cluster of the backup had barred it.
func (l *Ledger) RestoreRevocation(key sig.PublicKey) { l.revoked[key] = true }

func (s *session) client() wire.Identity { return wire.Identity{Key: s.key, Signer: s.start.Signer} }

// provedClient is whom to evict for s. Under rules 2 a first frame could name any client's signer.
// So until that has signed a frame, the session counts as a client of its own.
func (s *session) provedClient() wire.Identity {
	if s.cosigned || s.stamp.Frame > 1 {
		return s.client()
	}
	return wire.Identity{Key: s.key, Signer: sig.PublicKey(sig.Sum(s.stamp.Session[:]))}
}

// evictClient bars a client's sessions, and any that it starts later. It answers Full if it can do only the first.
func (l *Ledger) evictClient(by *session, client wire.Identity) wire.Answer {
	switch {
	case !l.may(by, cluster.Operator):
		return wire.Denied
	case l.revoked[client.Key] || l.evicted[client]:
		return wire.Done
	}
	if a := l.quotas[client.Key]; a != nil {
		own := maps.Clone(a.sessions)
		maps.DeleteFunc(own, func(s *session, _ bool) bool {
			return s.client() != client && (!l.has(wire.UnprovedSignersStandAlone) || s.provedClient() != client)
		})
		for _, s := range byID(own) {
			l.evictSession(by, s)
		}
	}
	if len(l.evicted) >= MaxEvicted {
		return wire.Full
	}
	l.evicted[client] = true
	l.onUndo(func() { delete(l.evicted, client) })
	return wire.Done
}

// evict bars one session.
func (l *Ledger) evict(by *session, id wire.SessionID) wire.Answer {
	s := l.sessions[id]
	switch {
	case !l.may(by, cluster.Operator):
		return wire.Denied
	case s == nil:
		return wire.NotOpen
	}
	l.evictSession(by, s)
	return wire.Done
}

func (l *Ledger) evictSession(by, s *session) {
	l.bar(s)
	l.work.orders = append(l.work.orders, Order{By: by.stamp.Session, Key: s.key, Session: s.stamp.Session})
}

func (l *Ledger) bar(s *session) {
	if l.touch(s); !s.evicted {
		s.evicted = true
		l.dismiss([]*session{s})
	}
}

// dismiss denies the requests that barred sessions are waiting for. Their tickets end as in an expiry, which every client expects.
func (l *Ledger) dismiss(sessions []*session) {
	if !l.has(wire.BarredWaitersDenied) {
		return
	}
	var ended []*request
	for _, s := range sessions {
		for _, req := range s.requests.Sorted() {
			if !req.holds() {
				ended = append(ended, l.turnAway(req, wire.Denied))
			}
		}
	}
	for _, req := range ended {
		l.wake(req)
	}
}

// turnAway ends a waiting request, which it returns for the caller to wake.
func (l *Ledger) turnAway(req *request, why wire.Answer) *request {
	l.answer(req.session, req.op, why)
	l.close(req, expired, nil)
	return req
}

// revoke checks a signature while the whole shard waits. So only an operator may
// ask for that, and a session that hands in a false order can ask no more.
func (l *Ledger) revoke(by *session, op *wire.Op) wire.Answer {
	order := *op.Revocation
	switch {
	case !by.start.Role.May(cluster.Operator):
		return wire.Denied
	case l.revoked[order.Key]:
		return wire.Done
	case l.barred(by):
		return wire.Denied
	case !l.file.Ordered(order):
		l.bar(by)
		return wire.Denied
	case l.has(wire.Successors) && !l.anyLeft(op):
		return wire.Refused
	}
	l.revoked = maps.Clone(l.revoked)
	l.revoked[order.Key], l.work.orders = true, append(l.work.orders, Order{By: by.stamp.Session, Key: order.Key})
	if a := l.quotas[order.Key]; a != nil {
		l.dismiss(byID(a.sessions))
	}
	for client := range l.evicted {
		if client.Key == order.Key {
			delete(l.evicted, client)
			l.onUndo(func() { l.evicted[client] = true })
		}
	}
	return wire.Done
}

// anyLeft reports whether one of the coordinators that an order names could still lead once a key is revoked.
// The order names them because nodes may have different versions of the first cluster file, and must all give the same answer.
// Every version starts with the same coordinator, and any other needs the order's listing.
// A later file is the same for all, and may have removed some since the order was made.
func (l *Ledger) anyLeft(op *wire.Op) bool {
	revoking, listed := op.Revocation.Key, func(sig.PublicKey) bool { return true }
	switch {
	case !l.has(wire.ListedSuccessors):
	case l.file.Set() == 0:
		proved := []sig.PublicKey{l.file.Coordinators[0].Key}
		if op.Listing != nil {
			proved = append(proved, l.file.CoordinatorsIn(op.Listing)...)
		}
		listed = func(key sig.PublicKey) bool { return slices.Contains(proved, key) }
	case l.file.Coordinator(revoking) >= 0:
		listed = func(key sig.PublicKey) bool { return l.file.Coordinator(key) >= 0 }
	}
	return slices.ContainsFunc(op.Successors, func(key sig.PublicKey) bool { return key != revoking && !l.revoked[key] && listed(key) })
}

func compareClients(a, b wire.Identity) int {
	return cmp.Or(compareKeys(a.Key, b.Key), compareKeys(a.Signer, b.Signer))
}

func (it *item) codeEvicted(c *codec.Coder) {
	if it.client.Code(c); c.Reading() {
		it.l.evicted[it.client] = true
	}
}

func (it *item) codeCosigned(c *codec.Coder) {
	if c.Require(it.session != nil, "cosignature without a session"); c.Reading() && c.Err() == nil {
		it.session.cosigned = true
	}
}
