package ledger

import (
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file decides whether a Once id that the shard does not know is surely new.
//
// Invariant: every dated id that has been spent is either still kept, or dated no later than the horizon and in none of its gaps.
// No clock has a part in that. Clocks only choose when to forget, so wrong ones can only cause refusals.

// dates is the state for that.
type dates struct {
	horizon int64 // the latest date among forgotten ids, in Unix nanoseconds; it never falls
	latest  int64 // the latest time in the last certificate, which one slow clock cannot hold back
}

// date is when a job was issued, in Unix seconds, rounded up. It is zero for an undated id.
type date uint32

const lastDate = math.MaxUint32 * int64(time.Second)

func dateOf(issued int64) date { return date((issued + int64(time.Second) - 1) / int64(time.Second)) }

func (d date) nanos() int64 { return int64(d) * int64(time.Second) }

// issued is the date of an operation's ith claim.
func issued(op *wire.Op, i int) date {
	if i >= len(op.Terms) {
		return 0
	}
	return dateOf(op.Terms[i].Issued)
}

// Horizon is the latest date among the Once ids that the shard has forgotten, in Unix nanoseconds.
// A log of earlier rules has kept no dates, so all that it can have forgotten counts.
func (l *Ledger) Horizon() int64 {
	if l.has(wire.IDTerms) {
		return l.horizon
	}
	return max(l.horizon, l.clock.today()-int64(l.file.Remembers()))
}

// doubt refuses a request that has an unknown id which may not be new. An id cannot be forgotten while it has a ticket, so this one check is enough.
func (l *Ledger) doubt(op *wire.Op, hashes []hashed) wire.Answer {
	for i := range op.Terms {
		if name := op.Claims[i].Name; l.peek(name, hashes[i]).Version == 0 {
			if answer := l.doubtID(name, &op.Terms[i]); answer != 0 {
				return answer
			} else if l.doubtCallOff(op, i) {
				return wire.Forgotten
			}
		}
	}
	return 0
}

// doubtID is doubt for one id that is not spent.
func (l *Ledger) doubtID(name []byte, t *wire.Terms) wire.Answer {
	switch {
	case t.Issued > lastDate || t.Since.Batch >= uint64(l.work.index):
		return wire.Nonsense
	case t.Issued == 0 && !l.has(wire.UndatedIDsKept) && l.traces.mayHave(name, l.ageSince(t.Since)):
		return wire.Forgotten
	case t.Issued == 0:
		return 0
	case Lapsed{l.horizon, l.gaps}.Has(t.Issued):
		return l.doubtOldID(name, dateOf(t.Issued))
	case t.Issued-int64(wire.MaxAhead) > max(l.latest, l.clock.today()):
		return wire.Ahead
	}
	return 0
}

// ageSince returns the log's age at that moment, or an earlier one.
func (l *Ledger) ageSince(s wire.Since) int64 {
	age := l.window.ageAt(s.Batch) - int64(s.Before)
	if s.Call {
		return l.owedSince(age)
	}
	return age
}

// doubtOldID is for an id that is not spent, and dated no later than the horizon. TooOld is final, so it is
// not said while the id has a ticket, whose holder may yet commit. If the oldest ticket has the same date, the id
// was new when that was drawn and has been watched since, so the request may queue. Otherwise it must come again.
func (l *Ledger) doubtOldID(name []byte, issued date) wire.Answer {
	switch r := l.table.find(name, l.hash(name)); {
	case r == nil || r.queue == 0:
		return wire.TooOld
	case l.oldestIssued(r) == issued:
		return 0
	}
	return wire.Overloaded
}

func (l *Ledger) oldestIssued(r *record) date {
	l.needQueue(r)
	return l.queues[r.queue].Oldest().Owner.issued
}

// raiseHorizon is for the ids that lapse at a mark. One whose date has not come yet is kept for another
// retention, since forgetting it would refuse every job until that date.
//
// An undated id is kept likewise. Earlier rules forget it, and count it with the latest date that it could have had.
func (l *Ledger) raiseHorizon(m mark) {
	if !l.has(wire.IDTerms) {
		return
	}
	today, undated := l.clock.today(), l.spentBy(m)+int64(wire.MaxAhead)
	for n := l.firstID; n < m.ids; n++ {
		switch d := l.ids.date(n); {
		case l.lasts(n):
			l.keepID(l.ids.at(n), 0)
		case d == 0:
			l.horizon = max(l.horizon, undated)
		case d.nanos() <= today:
			l.horizon = max(l.horizon, d.nanos())
			l.closeGaps(d.times())
		default:
			l.keepID(l.ids.at(n), d)
		}
	}
}

// spentBy is a time of day by which a mark's ids were spent. There are two bounds for it: the time of the mark,
// and the present less the log's age since. The earlier counts, so that clocks which were ahead for a while refuse no job.
func (l *Ledger) spentBy(m mark) int64 {
	since := l.clock.today() - (l.age - m.age)
	if since <= 0 || m.time != 0 && m.time < since {
		return m.time
	}
	return since
}
