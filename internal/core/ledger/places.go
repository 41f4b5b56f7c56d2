package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives the room for transfers across shards to the oldest that asks. A refused worker asks again, so its place is only a promise to leave it room.
// Each key has one place for each pool and shard, so a long line costs no more than a short one.

// A worker asks again within a second. A place lasts this long, and so does the patience with a shard that frees no room.
const placeKept = int64(5 * time.Second)

// linePlace is the place of a request. If that is a pin, its debt is a reservation, and otherwise a commit's leg.
type linePlace struct {
	request wire.Ref
	debt
	since, asked int64 // the log's age when the key got it, and when the request was last refused
}

func (p *linePlace) code(c *codec.Coder) {
	bytes := uint32(p.bytes)
	p.request.Code(c)
	codec.U16(c, &p.shard)
	if codec.U32(c, &bytes); c.Reading() {
		p.bytes = int(bytes)
	}
	codec.U64(c, &p.since)
	codec.U64(c, &p.asked)
}

func (req *request) olderThan(other *request) bool {
	return cmp.Or(int(int32(req.made-other.made)), req.session.stamp.Session.Compare(other.session.stamp.Session), cmp.Compare(req.op, other.op)) < 0
}

// takesRoom reports whether a request may have all that it asks for. Otherwise it gets a place wherever it lacks room.
// One that waits for a shard which frees none gets no other, so that a shard which is down holds up no transfer that does not need it.
func (l *Ledger) takesRoom(req *request, asked []debt) bool {
	lacking := slices.DeleteFunc(asked, func(d debt) bool { return l.hasRoom(req, d) && !l.jumps(req, d) })
	if !l.has(wire.RefusedTransfersKeepPlace) || len(lacking)+len(l.places) == 0 {
		return len(lacking) == 0
	}
	l.places = slices.DeleteFunc(slices.Clone(l.places), func(p linePlace) bool {
		return l.waiter(p) == nil || l.waiter(p) == req && !slices.Contains(lacking, p.debt)
	})
	if n := slices.IndexFunc(lacking, func(d debt) bool {
		p := l.placeOf(req, d.shard)
		return p != nil && l.age-p.since > placeKept
	}); n >= 0 {
		lacking = lacking[n : n+1]
	}
	for _, d := range lacking {
		if p := l.placeOf(req, d.shard); p == nil {
			l.places = append(l.places, linePlace{l.ref(req), d, l.age, l.age})
		} else if !l.waiter(*p).olderThan(req) {
			*p = linePlace{l.ref(req), d, p.since, l.age}
		}
	}
	return len(lacking) == 0
}

// waiter returns the request that has a place, or nil if that has lapsed.
func (l *Ledger) waiter(p linePlace) *request {
	if l.age-p.asked > placeKept {
		return nil
	}
	return l.request(p.request)
}

// placeOf returns the place that a request's key has for its kind of debt to a shard, or nil.
func (l *Ledger) placeOf(req *request, shard uint16) *linePlace {
	for i, p := range l.places {
		if first := l.waiter(p); p.shard == shard && first.hasHome() == req.hasHome() && first.session.key == req.session.key {
			return &l.places[i]
		}
	}
	return nil
}

// jumps reports whether a debt would leave no room for an older request. One whose key or session has taken more than the asker's must wait for its own to end.
func (l *Ledger) jumps(req *request, d debt) bool {
	if len(l.places) == 0 {
		return false
	}
	all, own := l.taken(req, d.shard)
	return slices.ContainsFunc(l.places, func(p linePlace) bool {
		first := l.waiter(p)
		if p.shard != d.shard || first == nil || first.hasHome() != req.hasHome() || !first.olderThan(req) {
			return false
		}
		if _, its := l.taken(first, d.shard); *its > *own || first.session.hasTaken(d.shard) > req.session.hasTaken(d.shard) {
			return false
		}
		*all, *own = *all+d.bytes, *own+d.bytes
		defer func() { *all, *own = *all-d.bytes, *own-d.bytes }()
		return !l.hasRoom(first, p.debt)
	})
}

// taken is what all keys, and a request's, have for a shard in its kind of debt.
func (l *Ledger) taken(req *request, shard uint16) (all, own *int) {
	s := req.session
	if req.hasHome() {
		return &l.reserves[shard], &s.quota.reserves[shard]
	}
	return &l.debts[shard], &s.quota.debts[shard]
}

func (l *Ledger) hasRoom(req *request, d debt) bool {
	s := req.session
	if req.hasHome() {
		return l.mayReserve(s, d.shard, d.bytes)
	}
	return l.mayOwe(s, d)
}

// mayOwe reports whether a session has room to remember a leg.
func (l *Ledger) mayOwe(s *session, d debt) bool {
	pool, parts := l.debtPool()
	return !l.has(wire.CommitPool) || admits(pool, parts, l.debts, s.quota.debts, s.owed, d)
}

func (s *session) take(shard uint16, bytes int) {
	if s.taken == nil {
		s.taken = make(debts, len(s.quota.debts))
	}
	s.taken[shard] += bytes
}

func (s *session) hasTaken(shard uint16) int {
	if s.taken == nil {
		return 0
	}
	return s.taken[shard]
}
