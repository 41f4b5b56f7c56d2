package ledger

import (
	"math"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has the rules for Once ids without a date. Nothing tells a forgotten one from a new one, so from
// wire.UndatedIDsKept on none is forgotten. They have a share of the memory, and new ones are refused beyond it.

// UndatedIDs counts the spent ids that have no date, and says how many the shard takes.
func (l *Ledger) UndatedIDs() (kept, most uint64) {
	k := l.known()
	return k.undated, k.mostUndated
}

// mostUndated gives them as much as the allowance, which is half of the shard's memory for records.
// The other half stays for records and dated jobs, since nobody can delete an id to make room.
func (l *Ledger) mostUndated() uint64 { return uint64(l.pool(allPools) / perID) }

// lasts reports whether the nth spent id is kept for good.
func (l *Ledger) lasts(n uint64) bool { return l.has(wire.UndatedIDsKept) && l.ids.date(n) == 0 }

// Renewing this many ids takes about a millisecond.
const mostRenewed = 1 << 14

// lapseLimit is the first id that must wait for another certificate, even if it is due. An undated id is
// copied in its turn, and once the retention has been shortened, all that the shard has ever had are due together.
func (l *Ledger) lapseLimit() uint64 {
	if l.has(wire.UndatedIDsKept) && l.undated > mostRenewed {
		return l.firstID + mostRenewed
	}
	return math.MaxUint64
}

// countUndated counts those among a run of spent ids.
func (t *spentIDs) countUndated(run idWalk) uint64 {
	undated := run.end - run.next
	for run.left() {
		end := min((run.next/idsInPage+1)*idsInPage, run.end)
		if page := t.dates.find(run.next); page != nil {
			for _, d := range page[run.next%idsInPage:][:end-run.next] {
				undated -= uint64(min(d, 1))
			}
		}
		run.next = end
	}
	return undated
}

// doubtCallOff reports whether the call-off of an unknown, undated id cannot say that its job has written nothing.
// The shard may have forgotten that id under earlier rules, or because the job itself had a date.
func (l *Ledger) doubtCallOff(op *wire.Op, i int) bool {
	return l.has(wire.UndatedIDsKept) && op.Verb == wire.Apply && op.Plan.Memo == wire.CallOff && op.Terms[i].Issued == 0 &&
		l.horizon > 0 && l.traces.mayHave(op.Claims[i].Name, math.MinInt64+1)
}
