package ledger

import (
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file answers the two verbs of a peek. Neither changes a record or a request.

// sight shows a record's value, if a Get of it would be let in and whatever its queue is.
func (l *Ledger) sight(s *session, op *wire.Op) wire.Answer {
	asked, hashes := &wire.Op{Verb: wire.Peek, Claims: []wire.Claim{{Mode: lock.Shared, Name: op.Name}}}, []hashed{l.hash(op.Name)}
	if wire.IsOnce(op.Name) {
		return wire.Nonsense
	} else if wire.Outside(s.rights, asked.Claims) != nil {
		return l.trespass(s, asked)
	}
	l.lookUp(asked, hashes)
	if refusal := l.refusal(s, asked, hashes); refusal != 0 {
		return refusal
	}
	l.notePeek(op.Name)
	found, r := l.peek(op.Name, hashes[0]), l.table.find(op.Name, hashes[0])
	seen := &wire.Sight{Op: op.Number, Tag: op.Tag(), Version: found.Shown(), Home: l.homeOf(r)}
	if seen.Content = (wire.Content{Name: op.Name, HasValue: found.HasValue, Value: found.Value}); !found.HasValue {
		l.touch(s).Sight(seen, seen.Content.Hash())
		return 0
	}
	if r.headless { // a write may wait for its hash
		l.needHead(r)
	}
	l.touch(s).Sight(seen, *r.last.Content())
	return 0
}

// passesWaiters reports whether an operation is let in whatever room its session's waiters have taken. They may wait for a holder, and a peek must not.
func (l *Ledger) passesWaiters(op *wire.Op) bool {
	return op.Verb == wire.Peek && l.has(wire.PeeksPassWaiters)
}

// leavesUnread is overloaded for such an operation: its session or its key has too many bytes on their way.
func (l *Ledger) leavesUnread(s *session) bool {
	l.noteWeighed(s)
	return s.dropped || s.toRead() > maxBacklog || l.unread(&s.quota.usage) > l.work.limits.Bytes
}

// homeOf returns the request in another shard that may already have decided to write a record, or nil.
func (l *Ledger) homeOf(r *record) *wire.Ref {
	if r == nil || r.queue == 0 || l.isLone(r) {
		return nil
	}
	if c := l.queues[r.queue].Oldest(); c.Mode == lock.Exclusive && c.Owner.request.pinned() {
		return &c.Owner.request.cross.home
	}
	return nil
}

// isOpen says whether a request may still decide. One that has decided is no longer open.
func (l *Ledger) isOpen(s *session, home wire.Ref) wire.Answer {
	switch owner := l.sessions[home.Session]; {
	case home.Shard != l.shard:
		return wire.Nonsense
	case !l.may(s, cluster.Reader):
		return wire.Denied
	case owner != nil && (owner.requests.lone.Get(home.Op) != nil || owner.requests.firm.Get(home.Op) != nil):
		return wire.Busy
	case owner != nil && home.Op > owner.lastOp && l.has(wire.UnmadeHomesAreOpen): // its pin has come first
		return wire.Busy
	}
	return wire.NotOpen
}
