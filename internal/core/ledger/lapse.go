package ledger

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Names that were only ever locked lapse, or they would fill the memory. So do the record of a Once id
// and a deleted record. A lapsed record behaves exactly like a missing one, so each node may
// free it when it likes.

const (
	// The retention runs on the log's age, which adds up the steps of log time, each
	// cut to this. So clocks that jump ahead do not let a job post twice. Uptime would
	// not do: it runs fast when certificates alternate between clocks that differ.
	maxAgeStep = int64(time.Second)
	// A name without a value lapses once the wear has risen by this much since its last use.
	maxIdleNames = 1 << 17
	// Once deleted records lapse, each second of the log's age has so many more slots swept, but no batch more than maxSwept.
	sweptPerSecond, maxSwept = 100_000, 4096
)

// wear rises by one or more for each chain that begins, and by maxIdleNames in each retention. Time alone
// would not bound the idle names, since any reader can lock new ones, and a count alone would never end them.
func (l *Ledger) wear(at *counters) int64 {
	return at.chains + at.age/(max(int64(at.file.Retention), maxAgeStep)/maxIdleNames)
}

// use dates a record's latest entry: by the wear if it can lapse by that, and otherwise by its batch.
//
// A deleted record keeps the batch of its deletion, so that readers do not prolong it. If tickets have kept it past
// its time, it gets the oldest batch that has not lapsed. So no state before this entry lets a node free it.
func (l *Ledger) use(r *record) {
	switch {
	case r.valueLen > 0 || r.once || r.last.Kind().Writes():
		r.touched = l.work.index
	case r.last.Version() == 0:
		r.touched = l.wear(&l.counters)
	case l.has(wire.DeletedRecordsLapse):
		r.touched = max(r.touched, l.deletions.forgotten.before)
	default:
		r.touched = l.work.index
	}
}

// mayLapse saves most steps the call of lapsed.
func (r *record) mayLapse() bool { return r.valueLen == 0 || r.once }

// lapsed reports whether r counts as absent in a state of the log.
func (l *Ledger) lapsed(r *record, at *counters) bool {
	switch {
	case r.last.Kind() == 0:
		return true
	case r.queue != 0:
		return false
	case r.once:
		return true
	case r.last.Version() == 0:
		return l.wear(at)-r.touched > maxIdleNames
	}
	return r.valueLen == 0 && r.touched < at.deletions.forgotten.before && l.isDeleted(r)
}

// valueLen is for rules that weigh a request. It leaves out the record of a Once id, which only some nodes may still have.
func (l *Ledger) valueLen(name []byte, hash hashed) int {
	if r := l.table.find(name, hash); r != nil && !r.once {
		return int(r.valueLen)
	}
	return 0
}

// collect frees lapsed records: a few for each batch that settles, and more as the wear rises.
// A full shard begins no chains, so its deleted records must also go as time passes.
func (l *Ledger) collect(settled *journal) {
	l.collectIDs(settled)
	slots := 4*settled.worn + 8
	if l.VersionFloor() > 0 {
		slots += min((settled.age-l.sweptAt)/(int64(time.Second)/sweptPerSecond), maxSwept)
	}
	l.sweptAt = settled.age
	for left := min(slots, int64(l.table.slots)); left > 0; left -= groupSize {
		l.sweepGroup(min(left, groupSize), settled)
	}
	l.table.tidy()
}

// sweepGroup frees those of the next n records that it may. As in ahead.go, their cache misses overlap.
func (l *Ledger) sweepGroup(n int64, settled *journal) {
	var room [groupSize]slot
	var sum byte
	group := room[:n]
	for i := range group {
		if l.sweep++; l.sweep >= l.table.slots {
			l.sweep = 0
		}
		group[i], sum = l.sweep, sum+l.table.at(l.sweep).fetch()
	}
	prefetch.Keep(sum)
	l.discardAll(slices.DeleteFunc(group, func(at slot) bool { return !l.mayDiscard(l.table.at(at), settled) }), settled)
}

func (l *Ledger) discardAll(group []slot, settled *journal) {
	l.table.fetchForRemoval(group, l.hash)
	for _, at := range group {
		l.discard(at, settled)
	}
}

// mayDiscard reports whether a record has lapsed in a way that no undo of the batches after settled can take back.
func (l *Ledger) mayDiscard(r *record, settled *journal) bool {
	return r.nameLen != 0 && l.lapsed(r, &settled.counters) && (!r.once || r.touched <= settled.index)
}

func (l *Ledger) discard(at slot, settled *journal) {
	r := l.table.at(at)
	if !l.mayDiscard(r, settled) {
		return
	}
	l.beforeRemoval(r)
	l.table.remove(at, l.hash(l.table.name(r)).hash)
}
