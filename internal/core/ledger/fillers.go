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

// intake is what a confined key has added, less what it has removed. Dated ids are left out, since they lapse.
type intake struct{ bytes, undated int64 }

// growth is all keys', from wire.FillersStopFirst on.
type growth struct {
	bytes   int64           // as in intake
	fillers []sig.PublicKey // of a full shard; replaced, not changed
	spare   int64           // for the others' records, and all spent ids
}

func (g *growth) code(c *codec.Coder) {
	codec.U64(c, &g.bytes)
	codec.List(c, &g.fillers, func(key *sig.PublicKey, c *codec.Coder) { c.Fixed(key[:]) })
	codec.U64(c, &g.spare)
}

// fullFor reports whether the shard refuses to grow for a session. That does not change while lanes run side by side.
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
	for _, own := range l.intakes {
		most = max(most, min(own.bytes, g.bytes))
	}
	for _, key := range slices.SortedFunc(maps.Keys(l.intakes), compareKeys) {
		if l.intakes[key].bytes >= max(most/2, g.bytes/fillerShare) {
			g.fillers, g.spare = append(g.fillers, key), g.bytes/spareShare+l.idBytes()
		}
	}
}

// noteGrowth must come before a write is stored.
func (l *lane) noteGrowth(c *claim, r *record, hadValue bool, write *wire.Write) {
	added := intake{bytes: int64(len(write.Value)) - int64(r.valueLen)}
	switch record := int64(perRecord + 2*int(r.nameLen)); {
	case r.once && c.Owner.issued != 0:
		return
	case r.once:
		added = intake{perID, 1}
	case hadValue && write.Delete:
		added.bytes -= record
	case !hadValue && !write.Delete:
		added.bytes += record
	}
	if added.bytes == 0 || !l.has(wire.FillersStopFirst) {
		return
	}
	if l.grown += added.bytes; l.room.full && !r.once {
		l.spareUsed += max(added.bytes, 0) // a deleted record's memory is not free at once
	}
	if s := c.Owner.request.session; !s.rights.Writes(nil) {
		s.added = intake{s.added.bytes + added.bytes, s.added.undated + added.undated}
	}
}

// bookIntake gives a session's key what the session has added in this batch.
func (l *Ledger) bookIntake(s *session) {
	key, was := s.key, l.intakes[s.key]
	l.setIntake(key, intake{max(was.bytes+s.added.bytes, 0), was.undated + s.added.undated})
	l.onUndo(func() { l.setIntake(key, was) })
	s.added = intake{}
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
	if codec.U64(c, &own.undated); c.Reading() {
		it.l.setIntake(*key, own)
	}
}
