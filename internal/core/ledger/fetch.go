package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/opmap"
	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file fetches the places in memory that a group will need. See ahead.go.

// Beyond this many bytes of a frame or a value, the processor fetches by itself.
const lead = 256

// Only so many of a request's records are fetched with its group: any number of short operations may name it, and yet not end it.
const fetchedClaims = 8

// So many of the tickets behind one that ends are fetched, as long as they are readers'.
const fetchedReaders = 4

// fetchGroup has a loop for each kind of place. A loop that only loads gets furthest ahead of its misses.
func (l *Ledger) fetchGroup() {
	a, sum := &l.ahead, byte(0)
	for _, s := range a.sessions {
		sum += s.fetch()
	}
	for _, s := range a.sessions {
		sum += byte(s.part.Size() + s.quota.unsettled.size())
	}
	for i := range a.hashes {
		sum += l.table.fetchCells(a.hashes[i].hash)
	}
	l.ids.begin(a.ids, &l.hasher)
	for i := range a.ids {
		sum += l.ids.fetch(a.ids[i].hash)
	}
	for i := range a.group {
		s := a.group[i].frame.session
		open := &s.requests.lone
		sum += open.Fetch(a.group[i].op.Number) + open.Fetch(s.lastOp+2) + open.Fetch(s.lastOp+6) // and the lines of its next few requests
		if firm := &s.requests.firm; firm.Len() > open.Len() {                                    // most of its requests wait
			sum += a.fetchFirm(&a.group[i], firm)
		}
	}
	for _, c := range a.closers {
		a.needRequest(c)
	}
	for i := range a.group {
		a.needReleased(&a.group[i])
	}
	for _, t := range a.lones[0] {
		a.held = t.appendRecords(a.held)
	}
	for _, t := range a.lones[1] {
		a.valued = t.appendRecords(a.valued)
	}
	for _, req := range a.requests {
		sum += req.fetch()
	}
	absent := len(a.valued) + len(a.hashes)
	for i := range a.hashes {
		if r := l.table.guess(&a.hashes[i]); r != nil {
			a.valued = append(a.valued, r)
		}
	}
	if absent -= len(a.valued); absent > 0 {
		if absent > wide {
			l.table.bring(absent)
		}
		sum += l.table.fetchFree(absent)
		l.hashBlanks(absent)
	}
	lone := len(a.held)
	for _, req := range a.requests {
		l.needClaims(req.claims[:min(len(req.claims), fetchedClaims)])
	}
	for _, n := range l.vacant[max(len(l.vacant)-len(a.hashes), 0):] { // the lone tickets that it may draw
		sum += byte(l.lone(n).made)
	}
	prefetch.Keep(sum)
	l.fetchRecords(lone)
	l.fetchNeighbours()
	l.needHeads(a.valued)
	a.closers, a.requests, a.lones[0], a.lones[1], a.valued = a.closers[:0], emptied(a.requests), a.lones[0][:0], a.lones[1][:0], a.valued[:0]
}

// hashBlanks works out the content with which the chains of so many new names will begin. The hashes are ready after the next Flush.
func (l *Ledger) hashBlanks(absent int) {
	a := &l.ahead
	a.blanks = slices.Grow(a.blanks[:0], absent)
	for i := range a.group {
		u := &a.group[i]
		a.names(u, func(n int, name []byte) {
			if h := &a.hashes[int(u.hashes)+n]; h.guess == nil {
				wire.AddContent(&l.hasher, (*[32]byte)(extend(&a.blanks)), name, new(sig.Hash))
				h.blank = uint16(len(a.blanks))
			}
		})
	}
}

func (a *ahead) needRequest(c closer) {
	if t := c.open.lone.Get(c.op); t != nil {
		list := &a.lones[0]
		if c.commits {
			list = &a.lones[1]
		}
		*list = append(*list, t)
	} else if req := c.open.firm.Get(c.op); req != nil {
		a.requests = append(a.requests, req)
	}
}

// fetchFirm loads the places that an operation or a run has among its session's firm requests.
func (a *ahead) fetchFirm(u *upcoming, firm *opmap.Map[request]) (sum byte) {
	for i := u.run.first; i < u.run.end; i++ {
		sum += firm.Fetch(a.plain.Ops[i].Number)
	}
	return sum + firm.Fetch(u.op.Number)
}

// needReleased is needRequest for the releases in a run.
func (a *ahead) needReleased(u *upcoming) {
	open := &u.frame.session.requests
	for i := u.run.first; i < u.run.end; i++ {
		op := &a.plain.Ops[i]
		if op.Verb != wire.Release {
			continue
		}
		if t := open.lone.Recent(op.Number); t != nil {
			a.lones[0] = append(a.lones[0], t)
		} else {
			a.needRequest(closer{open, op.Number, false})
		}
	}
}

// appendRecords appends those of a request's first tickets.
func (t *lone) appendRecords(records []*record) []*record {
	for n := 0; t != nil && n < fetchedClaims; t, n = t.next, n+1 {
		records = append(records, t.record)
	}
	return records
}

// fetch loads the lines of a session that an operation needs.
func (s *session) fetch() byte {
	return byte(s.backlog + s.requests.Len() + s.drawn + int(s.start.Role))
}

// fetch loads a request as far as its first claim.
func (req *request) fetch() byte { return byte(req.op + req.few[0].Ticket) }

func (l *Ledger) needClaims(claims []claim) {
	a := &l.ahead
	for i := range claims {
		if c := &claims[i]; c.Mode == lock.Exclusive {
			a.valued = append(a.valued, l.record(c))
		} else {
			a.held = append(a.held, l.record(c))
		}
	}
}

// fetchRecords fetches the records that are needed, and then what they lead to. The first few held ones are lone, and lead nowhere.
func (l *Ledger) fetchRecords(lone int) {
	a, sum := &l.ahead, byte(0)
	for _, r := range a.held {
		sum += r.fetch()
	}
	sum += l.table.fetchWhole(a.valued)
	if l.snapshot != nil && l.snapshot.forDisk {
		for _, r := range a.valued {
			sum += l.table.changes[r.slot]
		}
	}
	for _, r := range a.held[lone:] {
		sum += prefetch.Value(&l.queues[r.queue])
	}
	for _, r := range a.valued {
		if r.queue != 0 {
			prefetch.Add(&a.places, &l.queues[r.queue])
		}
		if !r.isBeside() {
			a.places.Add(l.table.arena.bytes(r.blob, min(r.blobLen(), int(r.nameLen)+lead)))
		}
	}
	a.places.Fetch()
	a.held = a.held[:0]
	prefetch.Keep(sum)
}

// fetchNeighbours fetches the other tickets that the group's steps will meet, and then the requests of those that they may grant.
func (l *Ledger) fetchNeighbours() {
	a, sum := &l.ahead, byte(0)
	for i := range a.hashes {
		r := a.hashes[i].guess
		if r == nil || r.queue == 0 {
			continue
		}
		if q := &l.queues[r.queue]; !q.Empty() {
			a.before = appendSome(append(a.before, q.Newest()), q.NewestExclusive())
		} else {
			prefetch.Soon(l.lone(r.queue))
		}
	}
	for _, req := range a.requests {
		for i := range req.claims[:min(len(req.claims), fetchedClaims)] {
			c := &req.claims[i]
			a.before, a.behind = appendSome(appendSome(a.before, c.Previous()), c.NextExclusive()), appendSome(a.behind, c.Next())
		}
	}
	for _, c := range a.before {
		sum += byte(c.Ticket)
	}
	// Readers are granted together, and each is found through the one before.
	for from, depth := 0, 0; depth < fetchedReaders && from < len(a.behind); depth++ {
		last := a.behind[from:]
		for _, c := range last {
			sum += byte(c.Ticket)
		}
		from = len(a.behind)
		for _, c := range last {
			if sum += byte(c.Owner.request.op); c.Mode == lock.Shared {
				a.behind = appendSome(a.behind, c.Next())
			}
		}
	}
	prefetch.Keep(sum)
	a.before, a.behind = emptied(a.before), emptied(a.behind)
}

func appendSome(claims []*claim, c *claim) []*claim {
	if c == nil {
		return claims
	}
	return append(claims, c)
}

// fetchRest fetches the records of a long request that its group has left out.
func (l *Ledger) fetchRest(req *request) {
	l.needClaims(req.claims[fetchedClaims:])
	l.fetchRecords(0)
	l.ahead.valued = l.ahead.valued[:0]
}
