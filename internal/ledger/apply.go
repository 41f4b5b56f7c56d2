package ledger

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/merkle"
	"github.com/lockledger/lockledger/internal/sig"
	"github.com/lockledger/lockledger/internal/wire"
)

// maxSpareRoom bounds the bytes that writers keep between batches.
const maxSpareRoom = 64 << 20

// work is what applying one batch needs. Its memory serves the next batch too.
type work struct {
	journal *journal
	ahead   ahead
	session *session // whose frame is running
	sent    int64    // that frame's send time
	hasher  merkle.Hasher
	heads   []head
	parts   []partWork
	spare   []*wire.PartWriter
	room    int // in spare
	trees   [][]sig.Hash
	grants  []wire.Contested
	parcels []parcel // by shard
}

type partWork struct {
	id      wire.SessionID
	session *session
	leaves  []sig.Hash
}

func (l *Ledger) apply(body *wire.Body) *Result {
	l.begin()
	before, was := l.time, l.uptime.total
	if body.Settles != nil {
		l.time = max(l.time, body.Settles.Certificate.Time())
		l.age += min(l.time-before, maxAgeStep)
		l.uptime.advance(body.Settles.Certificate.Time())
	}
	l.run(body.Frames)
	for i := range body.Carried {
		l.unpack(&body.Carried[i])
	}
	if len(l.file.Shards) > 1 && was/restateEvery != l.uptime.total/restateEvery {
		l.restate()
	}
	if len(body.Notices) > 0 {
		l.expire(body.Notices)
	}
	result := l.finish()
	if every := int64(wire.ForgetAfter / 10); before/every != l.time/every {
		l.forget()
	}
	return result
}

// touch gives s a part in this batch. It must come before any change to s.
func (l *Ledger) touch(s *session) *wire.PartWriter {
	if s.part == nil {
		l.beginPart(s)
	}
	return s.part
}

func (l *Ledger) beginPart(s *session) {
	w := &l.work
	w.journal.sessions = append(w.journal.sessions, sessionUndo{s, s.sessionState})
	if n := len(w.spare); n > 0 {
		s.part, w.spare = w.spare[n-1], w.spare[:n-1]
	} else {
		s.part = new(wire.PartWriter)
	}
	w.room -= s.part.Room()
	s.part.Begin(&w.hasher)
	w.parts = append(w.parts, partWork{id: s.stamp.Session, session: s})
}

// answer adds an outcome to s's part.
func (l *Ledger) answer(s *session, op uint64, a wire.Answer) { l.touch(s).Outcome(op, a) }

// finish closes the batch's parts and builds its tree.
func (l *Ledger) finish() *Result {
	w := &l.work
	l.setHeads()
	slices.SortFunc(w.parts, func(a, b partWork) int { return cmp.Compare(a.id, b.id) })
	result := &Result{Parts: make([]Part, len(w.parts)), Grants: w.grants, Parcels: w.takeParcels()}
	w.trees = w.trees[:0]
	for i := range w.parts {
		p := &w.parts[i]
		p.leaves = l.endPart(p.session)
		result.Parts[i] = Part{p.session.stamp, p.session.key, p.session.unacked}
		w.trees = append(w.trees, p.leaves)
	}
	w.hasher.Roots(w.trees)
	leaves := make([]sig.Hash, len(w.parts), merkle.Room(len(w.parts)+len(result.Parcels)))
	for i, p := range w.parts {
		p.session.root = p.leaves[0]
		wire.SetPartLeaf(&w.hasher, &leaves[i], &p.session.root)
	}
	w.hasher.Flush()
	for i := range result.Parcels {
		leaves = append(leaves, result.Parcels[i].Leaf())
	}
	result.Tree = merkle.New(leaves)
	if w.parts, w.grants = w.parts[:0], nil; w.room > maxSpareRoom {
		w.parts, w.trees, w.spare, w.room = nil, nil, nil, 0
	}
	return result
}

// endPart leaves s.root for the caller to set.
func (l *Ledger) endPart(s *session) []sig.Hash {
	w := &l.work
	s.stamp.Seq++
	s.stamp.Prev = s.root
	part, leaves := s.part.End(&s.stamp)
	s.unacked = append(s.unacked, part)
	s.backlog += len(part)
	s.active = l.time
	w.spare, w.room, s.part = append(w.spare, s.part), w.room+s.part.Room(), nil
	return leaves
}
