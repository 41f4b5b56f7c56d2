package ledger

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file forgets deleted records once the retention has passed. They then lapse like names that were only locked.
//
// Invariant: no forgotten record had a version above the floor. Each new chain carries the floor until its
// first write, which goes above it. So no name has the same version twice.

// A deleted record is forgotten at most two of these parts of the retention late.
const deletionMarks = 256

// deletions is the state for that.
type deletions struct {
	highest   uint64         // among the versions that deletions have made
	unmarked  deletionMark   // waits for its certificate, unless it is zero
	marks     []deletionMark // oldest first
	forgotten deletionMark   // the last to have outlived the retention; its version is the floor
}

// deletionMark says that the batches below one were certified by the time that the log had an age.
type deletionMark struct {
	before  int64
	version uint64 // no deletion in those batches made a higher one
	age     int64
}

func (m *deletionMark) code(c *codec.Coder) {
	codec.U64(c, &m.before)
	codec.U64(c, &m.version)
	codec.U64(c, &m.age)
}

func (d *deletions) code(c *codec.Coder) {
	codec.U64(c, &d.highest)
	d.unmarked.code(c)
	codec.List(c, &d.marks, (*deletionMark).code)
	d.forgotten.code(c)
}

// beginDeletions counts the records that were deleted under earlier rules, or before a restore. Their retention starts now.
func (l *Ledger) beginDeletions() {
	for at := range l.table.slots {
		if r := l.table.at(at); l.isDeleted(r) {
			l.deletions.highest = max(l.deletions.highest, r.last.Version())
		}
	}
}

// markDeletions is told of each certificate that enters the log, before its batch's frames run.
func (l *Ledger) markDeletions(s *wire.Settlement) {
	if !l.has(wire.DeletedRecordsLapse) {
		return
	}
	d, keep := &l.deletions, max(int64(l.file.Remembers()), maxAgeStep)
	if n := len(d.marks); d.unmarked.before == 0 && (n == 0 || l.age-d.marks[n-1].age >= keep/deletionMarks) {
		d.unmarked = deletionMark{before: l.work.index, version: d.highest}
	}
	if d.unmarked.before != 0 && d.unmarked.before <= int64(s.Position.Index)+1 {
		d.unmarked.age = l.age
		d.marks, d.unmarked = append(d.marks, d.unmarked), deletionMark{}
	}
	for len(d.marks) > 0 && l.age-d.marks[0].age > keep {
		d.forgotten, d.marks = d.marks[0], d.marks[1:]
	}
}

func (l *Ledger) isDeleted(r *record) bool {
	return r.valueLen == 0 && !r.once && r.last.Version() > 0 && !l.hasValue(r)
}

// VersionFloor is the version above which new records start.
func (l *Ledger) VersionFloor() uint64 { return l.deletions.forgotten.version }

// RestoreVersionFloor raises the floor of a restored shard. Its names may have been in any old shard, so it needs that of each.
func (l *Ledger) RestoreVersionFloor(floor uint64) {
	d := &l.deletions
	d.highest, d.forgotten.version = max(d.highest, floor), max(d.forgotten.version, floor)
}
