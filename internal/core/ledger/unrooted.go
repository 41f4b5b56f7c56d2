package ledger

import (
	"hash/maphash"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file sums up what a batch does that its root leaves out, for tests to compare between nodes. Honest nodes
// that differ there would refuse each other's batches only much later, and only if the difference lay across a limit.

// Unrooted has a digest of each kind of thing. They compare only within one process.
type Unrooted struct {
	Weighed  uint64 // the sums that limits were compared with while the batch ran, in order
	Sessions uint64 // those with parts: their accounts, their keys', and what is reported of them
	Records  uint64 // those with steps: their last entries, since no part has a release, and their ages
	Shard    uint64 // its own sums
}

// Probe is for tests. No result depends on it.
type Probe struct {
	// General has a bit set for each of 64 operations in turn that is to take no express steps.
	General uint64
	// Ended, unless it is nil, is told of each batch that becomes the tip.
	Ended func(wire.Position, Unrooted)
}

var unrootedSeed = maphash.MakeSeed()

func fold[T comparable](sum *uint64, v T) {
	*sum = *sum*31 + maphash.Comparable(unrootedSeed, v)
}

// noteWeighed must come wherever every node reads the sums of a session's key, whichever steps it takes.
func (l *Ledger) noteWeighed(s *session) {
	if l.Ended != nil {
		l.foldSums(&l.work.weighed, s)
	}
}

func (l *Ledger) foldSums(sum *uint64, s *session) {
	fold(sum, [2]usage{s.quota.usage, l.usage})
	fold(sum, [2]unsettled{s.quota.unsettled, l.allowance.unsettled})
}

// unrooted is that of the batch at the tip.
func (l *Ledger) unrooted(r *Result) (u Unrooted) {
	u.Weighed = l.work.weighed
	for i := range r.Parts {
		p := &r.Parts[i]
		fold(&u.Sessions, [...]bool{p.Dropped, p.Barred, p.Grants}) // no snapshot has Astray or Since
		if fold(&u.Sessions, p.Lease); l.sessions[p.Session] != nil {
			fold(&u.Sessions, l.sessions[p.Session].account)
			l.foldSums(&u.Sessions, l.sessions[p.Session])
		}
	}
	for i := range l.work.journal.undos {
		record := l.table.at(l.work.journal.undos[i].slot)
		fold(&u.Records, record.last)
		fold(&u.Records, record.touched)
	}
	fold(&u.Shard, [...]int64{int64(l.tickets), l.chains, int64(len(l.sessions)), int64(len(l.ready)), int64(len(l.stalls)), int64(total(l.debts)), int64(total(l.reserves))})
	fold(&u.Shard, l.usage)
	fold(&u.Shard, r.Pinched)
	return u
}
