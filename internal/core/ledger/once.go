package ledger

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A Once id is a record only while it has open tickets. Its first write also puts it among
// the spent ids, and each later chain of the record starts from what is there. A dated id stays there for the retention.

// The retention is measured in this many steps, and may last one or two more.
const maxMarks = 1024

// retention says which spent ids count, by their numbers.
type retention struct {
	firstID, spent uint64 // those from firstID up to spent
	undated        uint64 // how many of those have no date
	marks          []mark
	// The ids below unmarked get the next mark, once a certificate reaches that batch. Zero is no batch.
	unmarked, unmarkedBatch uint64

	pastRetentions []pastRetention // oldest first

	traces traces // of those below firstID
	gaps   []gap  // replaced, not changed
	dates
}

// mark says that the ids below a number were certified by the time that the log had an
// age. The age with which a batch begins would not do: a leader can keep that far behind.
type mark struct {
	ids  uint64
	age  int64
	time int64 // the time of day then, or zero if it is not known
}

func (r *retention) codeRetention(c *codec.Coder) {
	codec.U64(c, &r.firstID)
	codec.U64(c, &r.spent)
	codec.U64(c, &r.unmarked)
	codec.U64(c, &r.unmarkedBatch)
	codec.List(c, &r.marks, func(m *mark, c *codec.Coder) {
		codec.U64(c, &m.ids)
		codec.U64(c, &m.age)
		c.Require(r.firstID <= m.ids && m.ids <= r.spent, "a mark for ids that are not kept")
	})
	c.Require(r.firstID <= r.spent && r.unmarked <= r.spent, "more ids lapsed or unmarked than spent")
}

// keep is how long a Once id is kept, and grain the distance between marks.
func (l *Ledger) keep() int64 {
	if !l.has(wire.CappedRetention) { // under which the longest retentions overflow
		return int64(l.file.Retention + wire.OnceWindow)
	}
	return int64(l.file.Remembers() + wire.OnceWindow)
}

func (l *Ledger) grain() int64 { return l.keep() / maxMarks }

// mark is told of each certificate that enters the log, before its batch's frames run. It dates the newest ids, and lets the oldest lapse.
func (l *Ledger) mark(s *wire.Settlement) {
	var now int64
	if l.has(wire.IDTerms) {
		now, l.latest = l.clock.today(), s.Certificate.Latest()
	}
	if n := len(l.marks); l.unmarkedBatch == 0 && (n == 0 || l.age-l.marks[n-1].age >= l.grain()) {
		l.unmarked, l.unmarkedBatch = l.spent, l.Tip().Index
	}
	if l.unmarkedBatch != 0 && l.unmarkedBatch <= s.Position.Index {
		l.marks, l.unmarkedBatch = append(l.marks, mark{l.unmarked, l.age, now}), 0
	}
	for end := l.lapseLimit(); len(l.marks) > 0 && l.age-l.marks[0].age > l.keep() && !l.stillOwed(l.marks[0]); l.marks = l.marks[1:] {
		m := l.marks[0]
		m.ids = min(m.ids, end)
		l.leaveTraces(m)
		l.raiseHorizon(m)
		l.undated -= l.ids.countUndated(idWalk{l.firstID, m.ids})
		if l.firstID = m.ids; m.ids < l.marks[0].ids {
			break
		}
	}
}

// stillOwed keeps a mark's ids for the calls that began just before the retention was shortened.
func (l *Ledger) stillOwed(m mark) bool {
	return len(l.pastRetentions) > 0 && m.age >= l.owedSince(l.age-int64(wire.OnceWindow))
}

// Memo returns what a Once id remembers, if it is spent.
func (l *Ledger) Memo(name []byte) (wire.Memo, bool) {
	l.assertIdle()
	return l.ids.find(new(l.ids.newSearch(name, l.firstID)))
}

// searchFor returns the search for an id, which is a new one unless the last was for the same.
func (l *Ledger) searchFor(name []byte) *search {
	if !bytes.Equal(l.search.name, name) {
		l.idName = append(l.idName[:0], name...) // the table may give a name's room to another
		l.search = l.ids.newSearch(l.idName, l.firstID)
	}
	return &l.search
}

// spend keeps an id that has been written.
func (l *Ledger) spend(name []byte, memo wire.Memo, issued date) {
	id := l.searchFor(name).id
	copy(id[idMemo:], memo[:])
	l.keepID(&id, issued)
}

func (l *Ledger) keepID(id *spentID, issued date) {
	l.ids.add(id, issued)
	if l.spent++; issued == 0 {
		l.undated++
	}
}

// repeat is what a job is told when its id has a memo.
func (l *Ledger) repeat(memo, job wire.Memo) wire.Answer {
	switch {
	case l.has(wire.AppliesToldFromHeldJobs):
		return memo.RepeatOfKind(job)
	case l.has(wire.JobsWithoutRecordsCompared):
		return memo.Repeat(job)
	case l.has(wire.IDEndings):
		return memo.RepeatOrQuestion(job)
	}
	return memo.Answer(job)
}

// revive gives the first entry of an id's chain the memo as its value, if the id is spent.
func (l *Ledger) revive(r *record, first *wire.Entry) {
	if memo, spent := l.ids.find(l.searchFor(l.table.name(r))); spent {
		l.table.setValue(r, memo[:])
		first.After.Write((&wire.Content{Name: l.table.name(r), HasValue: true, Value: memo[:]}).Hash())
	}
}

// collectIDs frees the ids that had lapsed before a batch that is now settled, and the records that it left idle.
func (l *Ledger) collectIDs(settled *journal) {
	needed := uint64(math.MaxUint64)
	if s := l.snapshot; s != nil && s.ids.left() {
		needed = s.ids.next
	}
	l.ids.dropBefore(min(settled.firstID, needed))
	for group := range slices.Chunk(settled.ids, groupSize) {
		l.discardAll(group, settled)
	}
}

// idWalk is the spent ids that a snapshot has yet to write. Later batches change none of them.
type idWalk struct{ next, end uint64 }

func (w *idWalk) left() bool { return w.next < w.end }

// writeIDs adds the next page, if that is in the snapshot's share.
func (s *Snapshot) writeIDs() {
	page := s.ids.next / idsInPage
	run := idWalk{s.ids.next, min((page+1)*idsInPage, s.ids.end)}
	if s.ids.next = run.end; page%uint64(max(s.share.Of, 1)) == uint64(s.share.N) {
		s.chunks.item.ids = run
		if s.chunks.add(itemIDs); s.l.ids.anyDated(run) {
			s.chunks.add(itemDates)
		}
	}
}

// codeIDs codes ids of one page: the number of the first, and their bytes.
func (it *item) codeIDs(c *codec.Coder) {
	const size = uint64(len(spentID{}))
	codec.U64(c, &it.ids.next)
	room := it.l.ids.pages.need(it.ids.next)[it.ids.next%idsInPage*size:]
	if !c.Reading() {
		c.Bytes(new(room[:(it.ids.end-it.ids.next)*size]))
		return
	}
	var ids []byte
	c.Bytes(&ids)
	c.Require(len(ids) <= len(room) && uint64(len(ids))%size == 0, "ids that do not fit their page")
	it.idsRead += uint64(copy(room, ids)) / size
}

// indexIDs follows the last of a snapshot's items.
func (it *item) indexIDs() error {
	l := it.l
	whole := it.idsRead == l.spent-max(l.firstID, it.follows.firstID)
	for n := l.firstID; whole && n < l.spent; n += idsInPage - n%idsInPage {
		whole = l.ids.pages.find(n) != nil
	}
	if !whole {
		return errors.New("snapshot has other Once ids than its head says")
	}
	if it.follows.index != 0 {
		l.ids.dropBefore(l.firstID)
	}
	l.ids.index(l.firstID, l.spent)
	l.undated = l.ids.countUndated(idWalk{l.firstID, l.spent})
	return nil
}
