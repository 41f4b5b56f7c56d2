package ledger

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file begins and ends the parts that a batch has for its sessions.

// maxUnusedRoom bounds the bytes that writers keep between batches.
const maxUnusedRoom = 64 << 20

// begun is a session that has a part in this batch. With the start of its id, sorting seldom has to look at it.
type begun struct {
	short   wire.ShortID
	session *session
}

func (a begun) compare(b begun) int {
	if a.short != b.short {
		return cmp.Compare(a.short, b.short)
	}
	return a.session.stamp.Session.Compare(b.session.stamp.Session)
}

// touch gives s a part in this batch. It must come before any change to s.
func (l *Ledger) touch(s *session) *wire.PartWriter {
	if s.part == nil {
		l.beginPart(s)
	}
	return s.part
}

func (l *Ledger) beginPart(s *session) {
	l.preserve(s)
	w := &l.work
	u := extend(&w.journal.sessions)
	u.session, u.unsettled = s, s.quota.unsettled
	u.was = s.sessionState // by itself, or it would be copied twice
	s.quota.unsettled.enter(l.Settled().Index, uint64(w.index))
	if n := len(w.unused); n > 0 {
		s.part, w.unused = w.unused[n-1], w.unused[:n-1]
	} else {
		s.part = new(wire.PartWriter)
	}
	w.room -= s.part.Room()
	s.part.Begin()
	w.parts = append(w.parts, begun{s.stamp.Session.Short(), s})
}

// answer adds an outcome to s's part.
func (l *Ledger) answer(s *session, op uint64, a wire.Answer) { l.touch(s).Outcome(op, a) }

// finish closes the batch's parts and builds its tree.
func (l *Ledger) finish() *Result {
	w := &l.work
	w.journal.worn = l.wear(&l.counters) - l.wear(&w.journal.counters)
	l.hashEntries()
	slices.SortFunc(w.parts, begun.compare)
	result := &Result{Parts: make([]Part, len(w.parts)), Grants: w.grants, Parcels: w.takeParcels()}
	leaves := make([]sig.Hash, len(w.parts), merkle.Room(len(w.parts)+len(result.Parcels)))
	for from := 0; from < len(w.parts); from += groupSize {
		to := min(from+groupSize, len(w.parts))
		l.endParts(w.parts[from:to], result.Parts[from:to], leaves[from:to])
	}
	for i := range result.Parcels {
		leaves = append(leaves, result.Parcels[i].Leaf())
	}
	result.Tree = merkle.New(leaves)
	l.forgetBatch()
	if w.parts, w.grants = w.parts[:0], nil; w.room > min(maxUnusedRoom, l.pool(forRequests)/8) {
		w.parts, w.unused, w.room = nil, nil, 0
	}
	return result
}

// endParts ends a group's parts, and gives each its place in the result and its leaf.
func (l *Ledger) endParts(group []begun, parts []Part, leaves []sig.Hash) {
	w := &l.work
	for _, p := range group {
		prefetch.Add(&l.ahead.places, &p.session.sessionState)
	}
	l.ahead.places.Fetch()
	l.fetchCharged(group)
	for _, p := range group {
		l.endPart(p.session)
	}
	w.sealer.Seal(&l.hasher)
	for i := range group {
		s, p := group[i].session, &parts[i]
		l.unsettle(s, s.part.Size())
		w.unused, w.room = append(w.unused, s.part), w.room+s.part.Room()
		s.part, s.active = nil, l.clock.steady
		p.Stamp, p.Key = s.stamp, s.key
		p.Lease, p.Unacked, leaves[i] = s.lease(), s.unacked, s.hash
		p.Dropped = !l.weigh(s, 0)
	}
}

// fetchCharged fetches what charge needs for a group of sessions.
func (l *Ledger) fetchCharged(group []begun) {
	var sum byte
	for _, p := range group {
		sum += prefetch.Value(&p.session.account) + byte(p.session.drawn)
	}
	for _, p := range group {
		sum += p.session.quota.fetch() + byte(p.session.part.Size())
	}
	prefetch.Keep(sum)
}

func (l *Ledger) endPart(s *session) {
	s.stamp.Seq++
	s.stamp.Prev = s.hash
	size := s.part.Size()
	s.unacked = append(s.unacked, l.work.sealer.End(s.part, &s.stamp, &s.hash))
	s.backlog += size
	s.unread += size + lengthOfAPart
	if s.requests.Trim(); s.requests.Large() {
		l.work.journal.large = append(l.work.journal.large, largeSession{s, s.stamp.Seq})
	}
}
