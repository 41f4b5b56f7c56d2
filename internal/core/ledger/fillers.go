package ledger

import (
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a confined key from taking all of a shard's room. Records have no owner, so it counts what each key's own writes have added.
// That overstates a key whose records others delete. So it refuses no record by itself, and only decides who may go on in a full shard.

const (
	// A key has filled the shard only if it has added this part of the whole.
	fillerShare = 8
	// The others may then add this part more, which is half of a node's room for garbage.
	spareShare = 16
)

// intake is what a confined key has added, less what it has removed.
type intake struct {
	bytes, undated int64
	lapsing        lapsing
}

// added is a session's intake in one batch.
type added struct{ bytes, undated, lapsing int64 }

// lapsing counts the bytes of dated ids and deleted records in the last two periods. A period lasts a retention, so all of one were kept at once.
type lapsing struct{ period, earlier, latest int64 }

func (a lapsing) plus(period, bytes int64) lapsing {
	if period == a.period+1 {
		a = lapsing{period, a.latest, 0}
	} else if period != a.period {
		a = lapsing{period: period}
	}
	if a.latest = max(a.latest+bytes, 0); a.earlier+a.latest == 0 {
		return lapsing{}
	}
	return a
}

func (a lapsing) in(period int64) int64 {
	a = a.plus(period, 0)
	return max(a.earlier, a.latest)
}

func (a *lapsing) code(c *codec.Coder) {
	codec.U64(c, &a.period)
	codec.U64(c, &a.earlier)
	codec.U64(c, &a.latest)
}

// period is the present one, with the log's age and the batch at its start.
type period struct{ number, age, batch int64 }

func (l *Ledger) advancePeriod() {
	if p := &l.growth.period; l.has(wire.FillersStopFirst) && l.age-p.age >= max(int64(l.file.Remembers()), maxAgeStep) {
		*p = period{p.number + 1, l.age, l.work.index}
	}
}

// growth is all keys', from wire.FillersStopFirst on.
type growth struct {
	bytes   int64           // as in intake
	fillers []sig.PublicKey // of a full shard; replaced, not changed
	spare   int64           // for the others' records, and all spent ids
	lapsing lapsing
	period  period
}

func (g *growth) code(c *codec.Coder) {
	codec.U64(c, &g.bytes)
	codec.List(c, &g.fillers, func(key *sig.PublicKey, c *codec.Coder) { c.Fixed(key[:]) })
	codec.U64(c, &g.spare)
	g.lapsing.code(c)
	codec.U64(c, &g.period.number)
	codec.U64(c, &g.period.age)
	codec.U64(c, &g.period.batch)
}

// fullFor reports whether the shard refuses to grow for a session.
func (l *Ledger) fullFor(s *session) bool {
	return l.room.full && (l.growth.spare <= l.idBytes() || slices.Contains(l.growth.fillers, s.key))
}

func (l *Ledger) idBytes() int64 { return int64(l.spent-l.firstID) * perID }

// undatedFullFor reports whether a session's new ids need a date. A confined key must leave the others some, since nobody can make that room again.
func (l *Ledger) undatedFullFor(s *session) bool {
	most := l.mostUndated()
	return l.undated >= most || !s.rights.IsZero() && !within(int(most), int(l.undated), int(l.intakes[s.key].undated+s.added.undated))
}

// findFillers follows each turn of the room.
func (l *Ledger) findFillers() {
	g, most := &l.growth, int64(0)
	if g.fillers, g.spare = nil, 0; !l.room.full {
		return
	}
	lapsing := g.lapsing.in(g.period.number)
	size := func(own intake) int64 { return min(own.bytes, g.bytes) + own.lapsing.in(g.period.number) }
	for _, own := range l.intakes {
		most = max(most, size(own))
	}
	for _, key := range slices.SortedFunc(maps.Keys(l.intakes), compareKeys) {
		if size(l.intakes[key]) >= max(most/2, (g.bytes+lapsing)/fillerShare) {
			// Not of their sum, since records may have taken the place of what has lapsed.
			g.fillers, g.spare = append(g.fillers, key), max(g.bytes, lapsing)/spareShare+l.idBytes()
		}
	}
}

// noteGrowth must come before the write of step u is stored.
func (l *Ledger) noteGrowth(r *record, u *stepUndo, issued date, hadValue bool, write *wire.Write) {
	more, record := added{bytes: int64(len(write.Value)) - int64(r.valueLen)}, int64(perRecord+2*int(r.nameLen))
	switch {
	case r.once && issued != 0:
		more = added{lapsing: perID}
	case r.once:
		more = added{bytes: perID, undated: 1}
	case hadValue && write.Delete:
		more.bytes, more.lapsing = more.bytes-record, record
	case write.Delete:
		more.lapsing = record
	case !hadValue:
		more.bytes += record
	}
	if !hadValue && !r.once && u.last.Version() > 0 && u.touched >= max(l.growth.period.batch, l.deletions.forgotten.before) {
		more.lapsing -= record // it was deleted in this period
	}
	if more == (added{}) || !l.has(wire.FillersStopFirst) {
		return
	}
	if l.grown, l.lapsing = l.grown+more.bytes, l.lapsing+more.lapsing; l.room.full && !r.once {
		l.spareUsed += max(more.bytes, 0) // a deleted record's memory is not free at once
	}
	if s := l.work.journal.sessionOf(u); !s.rights.Writes(nil) {
		s.added = added{s.added.bytes + more.bytes, s.added.undated + more.undated, s.added.lapsing + more.lapsing}
	}
}

// bookGrowth adds a batch's sums at its end. They stop at zero, since records from before the count may have been deleted.
func (l *Ledger) bookGrowth() {
	g := &l.growth
	g.lapsing, g.bytes, g.spare = g.lapsing.plus(g.period.number, l.lapsing), max(g.bytes+l.grown, 0), g.spare-l.spareUsed
	l.grown, l.lapsing, l.spareUsed = 0, 0, 0
}

// bookIntake gives a session's key what the session has added in this batch.
func (l *Ledger) bookIntake(s *session) {
	key, was := s.key, l.intakes[s.key]
	l.setIntake(key, intake{max(was.bytes+s.added.bytes, 0), was.undated + s.added.undated, was.lapsing.plus(l.growth.period.number, s.added.lapsing)})
	l.onUndo(func() { l.setIntake(key, was) })
	s.added = added{}
}

func (l *Ledger) setIntake(key sig.PublicKey, now intake) {
	if l.intakes[key] = now; now == (intake{}) {
		delete(l.intakes, key)
	}
}

func (it *item) codeIntake(c *codec.Coder) {
	key := &it.client.Key
	c.Fixed(key[:])
	own := it.l.intakes[*key]
	codec.U64(c, &own.bytes)
	own.lapsing.code(c)
	if codec.U64(c, &own.undated); c.Reading() {
		it.l.setIntake(*key, own)
	}
}
