package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file bounds what all keys together make a node keep, beside the records. Each witness states in the log
// how much memory it has for that, and the least counts. Under rules 1 there are only the limits of quota.go.

// The allowance is split into pools, so that nothing which holds locks waits for room that their waiters have taken.
const (
	forRequests = 8 // tickets, parts that are unread or to come, and their undo
	forSessions = 4
	forCommits  = 2 // that are remembered for other shards
	forReserves = 1
	forNames    = 1 // that were only locked
	allPools    = forRequests + forSessions + forCommits + forReserves + forNames
)

const (
	// About what these take, beside their names and values.
	perTicket  = 512
	perSession = 1 << 10
	perLeg     = 1 << 10 // so that they are also few enough to restate

	// However large the witnesses are, remembered commits take no more than this.
	maxCommits = 256 << 20
	// A key may take this many times what it leaves free. So one alone gets most of a pool, and no few get all.
	greed = 7
	// A key with less than the requests' pool divided by this is not the one that has filled it.
	modest = 64
	// A request for up to this many records is a small one.
	fewRecords = 16
)

// allowance is the log's word on that.
type allowance struct {
	stated    []statement // by witness; replaced, not changed
	least     int         // zero until one has spoken
	unsettled unsettled   // of all keys
}

type statement struct{ bytes, batch uint64 }

func (a *allowance) code(c *codec.Coder) {
	codec.List(c, &a.stated, func(s *statement, c *codec.Coder) {
		codec.U64(c, &s.bytes)
		codec.U64(c, &s.batch)
	})
	a.unsettled.code(c)
	a.sum()
}

func (a *allowance) of(witness int) statement {
	if witness < len(a.stated) {
		return a.stated[witness]
	}
	return statement{}
}

func (a *allowance) sum() {
	a.least = 0
	for _, s := range a.stated {
		if s.bytes != 0 && (a.least == 0 || int(s.bytes) < a.least) {
			a.least = int(s.bytes)
		}
	}
}

// Allowance is what the log has of a witness's, or zero.
func (l *Ledger) Allowance(witness int) uint64 {
	l.assertIdle()
	return l.allowance.of(witness).bytes
}

// restates reports whether a notice changes its witness's allowance.
func (l *Ledger) restates(n wire.RoomNotice) bool {
	was := l.allowance.of(int(n.Witness))
	return l.has(wire.Allowances) && n.Allowance != 0 && n.Allowance != was.bytes && l.recent(n, was.batch)
}

func (l *Ledger) allow(notices []wire.RoomNotice) {
	for _, n := range notices {
		if a := &l.allowance; l.restates(n) {
			stated := make([]statement, max(len(a.stated), int(n.Witness)+1))
			copy(stated, a.stated)
			stated[n.Witness], a.stated = statement{n.Allowance, uint64(l.work.index)}, stated
			a.sum()
		}
	}
}

// pool is in bytes. Without an allowance it is too large to matter.
func (l *Ledger) pool(share int) int {
	if l.allowance.least == 0 {
		return wire.MaxAllowance / allPools * share
	}
	return max(l.allowance.least/allPools, 1) * share
}

// within reports whether a key that has some of all that is taken from a pool may take more.
func within(pool, all, own int) bool { return own < greed*(pool-all) }

// fits is within for the bytes of one transfer. It gives the pool the room by which the largest may pass it, and nothing passes that.
func fits(pool, all, own, bytes int) bool {
	bytes = min(bytes, wire.MaxRequest)
	return within(pool+wire.MaxRequest+wire.MaxRequest/greed, all+bytes, own+bytes)
}

// admits decides for a pool that is split between other shards, so that one which is down holds up no transfer that does
// not need it. It is given what all keys and the session's have taken, by shard, and what the session has in all.
//
// One transfer can pass a whole part. So a session that would have room if it were alone may also
// take what fits beside the others, in that part or in what the other parts leave free.
func admits(pool, parts int, all, own []int, session int, asked debt) bool {
	part := max(pool/parts, 1)
	if within(part, all[asked.shard], own[asked.shard]) {
		return true
	}
	return within(part, session, session) &&
		(fits(part, all[asked.shard], own[asked.shard], asked.bytes) || fits(pool, total(all), total(own), asked.bytes))
}

func total(bytes []int) (sum int) {
	for _, n := range bytes {
		sum += n
	}
	return sum
}

// mostRecords is how many one request of any kind can name.
func (l *Ledger) mostRecords() int {
	if l.has(wire.LargeRequests) {
		return wire.MaxRecords
	}
	return wire.MaxGet
}

// largestRequest is by how much the last request that its pool admits may pass it.
func (l *Ledger) largestRequest() int {
	return wire.MaxGetBytes + l.mostRecords()*(perTicket+undoPerTicket) + 2*min(l.mostRecords()*wire.MaxName, wire.MaxOps)
}

func (l *Ledger) requested() int { return l.usage.requests + l.allowance.unsettled.size() }

// outgrows reports whether a request has to wait for room.
func (l *Ledger) outgrows(s *session, op *wire.Op, hashes []hashed) bool {
	if l.allowance.least == 0 {
		return false
	}
	s.charge(0)
	pool, all, own := l.pool(forRequests), l.requested(), s.quota.requests+s.quota.unsettled.size()
	if within(pool, all, own) {
		return false
	}
	// A key's waiters and dead workers must not stop its small requests for other records: those may be what they wait for.
	// Its last large request may have passed the share by itself, so that is left out.
	last := min(s.quota.bulk, l.mostRecords()) * (perTicket + undoPerTicket)
	if len(op.Claims) <= fewRecords && within(pool, all-last, (own-last)/2) && (l.passesWaiters(op) || l.unqueued(op.Claims, hashes)) {
		return false
	}
	// One large request can take all of a small pool. That must not stop other keys' small ones.
	for i, wanted := range op.Claims {
		own += perTicket + len(wanted.Name) + l.valueLen(wanted.Name, hashes[i])
		if op.Verb == wire.Apply {
			own += len(op.Plan.Changes[i].Value)
		}
	}
	return own > pool/modest || all > pool+l.largestRequest()
}

// countTickets adds the tickets of one request, or with a sign of -1 takes them off.
func (s *session) countTickets(n, sign int) {
	if s.tickets += sign * n; n > fewRecords {
		s.bulk += sign * n
	}
}

// unqueued reports whether no record has a ticket. A read that joined other readers could pass a write that waits for room.
func (l *Ledger) unqueued(claims []wire.Claim, hashes []hashed) bool {
	for i, wanted := range claims {
		if l.queueRefusal(wire.Try, wire.Claim{Mode: lock.Exclusive, Name: wanted.Name}, hashes[i]) != 0 {
			return false
		}
	}
	return true
}

// overflows reports whether grants have passed the pool by so much that a session must be dropped, or by one part in so many of that. Modest keys' go last.
func (l *Ledger) overflows(s *session, parts int) bool {
	pool := l.pool(forRequests)
	over := parts * (l.usage.requests - l.largestRequest() - pool)
	return over > pool/2 && s.quota.requests > pool/modest || over > pool/4*3
}

// dropUnread is dropSilent for all keys together: the dead may keep only a quarter of the pool.
// But one with a lease would lose its locks if a reply has not reached it. It is left to expire, as long as a quarter
// of the pool will be free once its key's other sessions have read their replies. That is more than any key must leave.
// Other keys' replies are not left out, since a busy one would take that quarter for good.
func (l *Ledger) dropUnread() {
	most, silent := l.pool(forRequests)/4, 0
	if l.usage.requests <= 2*most {
		return
	}
	var sessions []*session
	passing := map[*quota]int{}
	for _, s := range l.sessions {
		if !l.silent(s) {
			passing[s.quota] += s.toRead()
		} else if s.unread > 2*littleUnread {
			sessions, silent = append(sessions, s), silent+s.unread
		}
	}
	slices.SortFunc(sessions, mostUnreadFirst)
	for _, s := range sessions {
		if silent <= most {
			return
		}
		silent -= s.unread
		if s.lease() == 0 || l.usage.requests-passing[s.quota] > 3*most {
			l.freeUnread(s)
		}
	}
}

// seats is how many more sessions the allowance lets a key start that has some.
func (l *Ledger) seats(own int) int {
	n := greed*(l.pool(forSessions)/perSession-len(l.sessions)) - own
	return (n + greed) / (greed + 1)
}

// debts has what remembered commits take, by the shard that they are for.
type debts []int

type debt struct {
	shard uint16
	bytes int
}

func debtOf(legs wire.Legs, i int) debt { return debt{legs[i].Pin.Shard, perLeg + legs[i:i+1].Size()} }

func (s *session) owe(owed []owedLeg, sign int) {
	for _, d := range owed {
		s.quota.debts[d.shard] += sign * d.bytes
		(*s.quota.allDebts)[d.shard] += sign * d.bytes
		s.take(d.shard, sign*d.bytes)
	}
}

// debtPool is split between the shards whose pins this one can decide.
func (l *Ledger) debtPool() (pool, parts int) {
	if parts = len(l.file.Shards) - 1; !l.has(wire.Posts) {
		parts -= int(l.shard)
	}
	return min(l.pool(forCommits), maxCommits), max(parts, 1)
}

// nameWear is what a new chain adds to the wear, so that the idle names fit their pool.
func (l *Ledger) nameWear(r *record) int64 {
	return int64(1 + maxIdleNames*(perRecord+int(r.nameLen))/max(l.pool(forNames), 1<<18))
}
