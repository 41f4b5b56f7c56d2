package ledger

import "github.com/lockledger/lockledger/internal/protocol/wire"

// IDKey stands for the name of a Once id, which a ledger does not keep.
type IDKey [idMemo]byte

// KeyOf returns the key of a named id.
func KeyOf(name []byte) IDKey { return NewEndedJob(name, wire.Memo{}, 0).Key }

// EndedJob is what a spent id says of its job.
type EndedJob struct {
	Key    IDKey
	Memo   wire.Memo
	Issued int64 // in Unix nanoseconds, rounded up to a second; zero if it has no date
}

// NewEndedJob is the EndedJob of a named id.
func NewEndedJob(name []byte, memo wire.Memo, issued int64) EndedJob {
	return endedJob(newSpentID(name, memo), dateOf(issued))
}

func endedJob(id spentID, issued date) EndedJob {
	return EndedJob{IDKey(id[:]), wire.Memo(id[idMemo:]), issued.nanos()}
}

// EndedJob is for a Once id.
func (k *Kept) EndedJob() EndedJob { return endedJob(k.Compact(), k.issued) }

// Kept is the job's id, as if it had just been spent.
func (j EndedJob) Kept() Kept {
	return Kept{Name: []byte(wire.OncePrefix), Version: 1, id: new(spentID(append(j.Key[:], j.Memo[:]...))), issued: dateOf(j.Issued)}
}

// EndedJobs passes on those that the ledger remembers, from the nth id that it has spent, and returns the next n.
// An id comes again each time that it is kept for another retention.
func (l *Ledger) EndedJobs(n uint64, f func(EndedJob)) uint64 {
	l.assertIdle()
	for n = max(n, l.firstID); n < l.spent; n++ {
		f(endedJob(*l.ids.at(n), l.ids.date(n)))
	}
	return l.spent
}
