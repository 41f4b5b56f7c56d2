package ledger

import (
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file paces the questions about orphans. A dead worker may leave a hundred thousand, and
// asking about all of them again and again would leave the shards no time to answer.

const (
	// orphanWindow is how many of a session's orphans one home's shard is asked about at a time: the
	// oldest. Each answer lets another in, so the questions go at the pace of the answers.
	orphanWindow = 1024
	// Only this many of them are restated, since their answers are more often late than lost. From
	// rules 2 those are the window's newest, whose answers show whether the others' questions were lost.
	orphansRestated = orphanWindow / 4
)

// orphanage lists a session's orphans by their home's shard, oldest first. It is worked out
// from the requests when it is needed, and may still list those that have ended.
type orphanage map[uint16][]uint64

func (l *Ledger) orphanage(s *session) orphanage {
	if s.orphanage == nil {
		s.orphanage = orphanage{}
		for _, req := range s.requests.Sorted() {
			if req.isOrphan() {
				home := req.cross.home.Shard
				s.orphanage[home] = append(s.orphanage[home], req.op)
			}
		}
	}
	l.onUndo(func() { s.orphanage = nil })
	return s.orphanage
}

// with adds a new orphan if that keeps the order. Otherwise the list must be worked out again.
func (o orphanage) with(req *request) orphanage {
	ops := o[req.cross.home.Shard]
	if o == nil || len(ops) > 0 && ops[len(ops)-1] >= req.op {
		return nil
	}
	o[req.cross.home.Shard] = append(ops, req.op)
	return o
}

// oldest returns a session's first n orphans whose home is in one shard.
func (l *Ledger) oldest(s *session, home uint16, n int) (orphans []*request) {
	ops := l.orphanage(s)[home]
	for ; len(ops) > 0 && len(orphans) < n; ops = ops[1:] {
		if req := s.requests.Get(ops[0]); req != nil && req.isOrphan() {
			orphans = append(orphans, req)
		}
	}
	all := s.orphanage[home]
	all = all[len(all)-len(ops)-len(orphans):]
	for i, req := range orphans {
		all[i] = req.op
	}
	s.orphanage[home] = all
	return orphans
}

// answers is what one parcel has said of a session's orphans.
type answers struct {
	n      int
	newest uint64
}

// askNext names the orphans that have entered their windows, since a shard has answered for others.
// It also names those that a restatement's worth of answers has passed over.
func (l *Ledger) askNext(home uint16, answered map[*session]answers) {
	for _, s := range byID(answered) {
		a := answered[s]
		if !l.has(wire.NewestOrphansRestated) || a.n < orphansRestated {
			a.newest = 0
		}
		if s.orphans == 0 {
			s.orphanage = nil
		} else if s.orphans+a.n > orphanWindow || a.newest != 0 {
			for i, req := range l.oldest(s, home, orphanWindow) {
				if i >= orphanWindow-a.n || req.op < a.newest {
					l.state(l.orphan(req))
				}
			}
		}
	}
}

// toRestate is the part of a window that is named again.
func (l *Ledger) toRestate(s *session, home uint16) []*request {
	if !l.has(wire.NewestOrphansRestated) {
		return l.oldest(s, home, orphansRestated)
	}
	window := l.oldest(s, home, orphanWindow)
	return window[max(len(window)-orphansRestated, 0):]
}

// restate names some orphans of every window, and every commit that its worker has not
// finished within the shortest lease, as far as the parcels have room. Before PromptLegs, a worker had its own lease unless its commits crowded their pool.
func (l *Ledger) restate() {
	patience := wire.MaxLease
	if pool, parts := l.debtPool(); l.has(wire.PromptLegs) || l.has(wire.CommitPool) && slices.Max(l.debts) > pool/parts/2 {
		patience = wire.MinLease
	}
	var facts []wire.Fact
	bytes := make([]int, len(l.file.Shards))
	add := func(f wire.Fact) {
		if bytes[f.To()] < parcelBytes {
			facts, bytes[f.To()] = append(facts, f), bytes[f.To()]+f.Size()
		}
	}
	for _, s := range byID(l.crossed) {
		if s.orphans+len(s.remembered) == 0 || !l.knows(s) {
			delete(l.crossed, s)
			l.onUndo(func() { l.crossed[s] = true })
			continue
		}
		for home := range uint16(len(l.file.Shards)) {
			if s.orphans > 0 && bytes[home] < parcelBytes {
				for _, req := range l.toRestate(s, home) {
					add(l.orphan(req))
				}
			}
		}
		var overdue []uint64
		for op, m := range s.remembered {
			if l.uptime.total-m.at > int64(min(s.start.Lease, patience)) {
				overdue = append(overdue, op)
			}
		}
		slices.Sort(overdue)
		for _, op := range overdue {
			for _, f := range s.remembered[op].facts(wire.Ref{Shard: l.shard, Session: s.stamp.Session, Op: op}) {
				add(f)
			}
		}
	}
	slices.SortFunc(facts, compareFacts)
	for _, f := range facts {
		l.state(f)
	}
}

func byID[T any](sessions map[*session]T) []*session {
	return slices.SortedFunc(maps.Keys(sessions), func(a, b *session) int { return a.stamp.Session.Compare(b.stamp.Session) })
}
