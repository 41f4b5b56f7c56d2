package ledger

import (
	"encoding/binary"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A supplement is a snapshot that leaves out what the node's disk already has. It has the head, the sessions and the
// traces whole, the ids that are new, and only the records that have changed. Of one that was only locked, it has just the last entry.
// It is read only by the node that wrote it, after its checkpoint and the supplements before it.

// change says how a record differs from its copy on the disk. The table has one for each slot.
type change = byte

const (
	// Since the last checkpoint or supplement began.
	stepped change = 1 << iota
	rewritten
	// Before that, and since the last one that was stored began. So a supplement must have the record.
	steppedBefore
	rewrittenBefore
	// The disk may have the record, so a supplement must tell of its removal.
	onDisk

	due = steppedBefore | rewrittenBefore
)

// eachOfEight repeats a change in each byte of a word.
const eachOfEight = 0x0101010101010101

// A node that has removed more names than this writes no supplement before its next checkpoint. A leader writes neither, and would keep them for ever.
const mostRemovedBytes = 8 << 20

// stored is what the node's disk has of the ledger.
type stored struct {
	checkpoint uint64 // its batch, or zero if no supplement may follow
	index      uint64 // of that or of the last supplement
	spent      uint64 // ids, by then
	// pending is the last checkpoint or supplement that began, until it is stored.
	pending *Snapshot
	current bool // the last that began was stored
	// removed has an item for each record that the disk may have and the table no longer has. The first removedBefore bytes are due.
	removed       []byte
	removedBefore int
}

// beforeStep must come before any change to r, and beforeWrite too before one to its value. Only the first since a snapshot began has anything to do.
func (l *Ledger) beforeStep(r *record) {
	if r.saved != l.saves || r.marked&stepped == 0 {
		l.beforeFirstStep(r)
	}
}

func (l *Ledger) beforeFirstStep(r *record) {
	if l.stepped = append(l.stepped, r.slot); l.snapshot != nil && !l.snapshot.omits(r) {
		l.snapshot.note(r)
	} else if r.saved != l.saves {
		r.saved, r.marked = l.saves, 0
	}
	r.marked |= stepped
}

func (l *Ledger) beforeWrite(r *record) {
	if l.snapshot != nil {
		l.snapshot.save(r)
	}
	if r.marked&rewritten == 0 {
		l.rewritten, r.marked = append(l.rewritten, r.slot), r.marked|rewritten
	}
}

// markChanges ends a batch. Each mark is a cache miss, and only in a loop of their own do those overlap.
func (l *Ledger) markChanges() {
	changes := l.table.changes
	for _, at := range l.stepped {
		changes[at] |= stepped
	}
	for _, at := range l.rewritten {
		changes[at] |= rewritten
	}
	l.stepped, l.rewritten = emptied(l.stepped), emptied(l.rewritten)
}

// beforeRemoval must come before the table frees r.
func (l *Ledger) beforeRemoval(r *record) {
	if l.snapshot != nil {
		l.snapshot.save(r) // in the snapshot's state it may not have lapsed
	}
	d := &l.stored
	if l.table.changes[r.slot]&onDisk == 0 || d.checkpoint == 0 && d.pending == nil {
		return
	}
	if d.removed = codec.Append(d.removed, &item{l: l, tag: itemRemoved, record: r}); len(d.removed) > mostRemovedBytes {
		*d = stored{}
	}
}

// Checkpoint is Snapshot for the node's own disk. Supplements may follow it once it is Stored.
func (l *Ledger) Checkpoint() *Snapshot {
	s := l.Snapshot()
	l.beginStoring(s)
	return s
}

// Supplemented is the batch of the checkpoint that a supplement would belong to, or zero if none may begin.
func (l *Ledger) Supplemented() uint64 { return l.stored.checkpoint }

// Supplement begins a snapshot of what has changed since the last one that was Stored.
func (l *Ledger) Supplement() *Snapshot {
	d := &l.stored
	assert(d.checkpoint != 0, "supplement without a checkpoint")
	s := l.newSnapshot(wire.Share{})
	l.beginStoring(s)
	s.supplement, s.ids.next = true, max(s.ids.next, d.spent)
	k := &s.chunks
	k.item.follows = follows{d.index, s.ids.next}
	k.add(itemFollows)
	k.grow(append(k.open, d.removed...))
	s.writeHead()
	return s
}

// beginStoring makes all changes so far due. Those that were due stay so, unless the disk has them by now.
func (l *Ledger) beginStoring(s *Snapshot) {
	d, kept := &l.stored, uint64(onDisk|due)*eachOfEight
	if d.current {
		d.removed, kept = append([]byte(nil), d.removed[d.removedBefore:]...), uint64(onDisk)*eachOfEight
	}
	d.pending, d.current, d.removedBefore, s.forDisk = s, false, len(d.removed), true
	for rest := l.table.changes; len(rest) >= 8; rest = rest[8:] {
		w := binary.LittleEndian.Uint64(rest)
		binary.LittleEndian.PutUint64(rest, w&kept|w&(uint64(stepped|rewritten)*eachOfEight)<<2)
	}
}

// Stored says that the disk has this checkpoint or supplement. It may have been abandoned after its last chunk.
func (s *Snapshot) Stored() {
	s.l.assertIdle()
	d := &s.l.stored
	if d.pending != s {
		return // the next supplement repeats what this one has
	}
	if d.index, d.spent, d.pending, d.current = s.Position.Index, s.ids.end, nil, true; !s.supplement {
		d.checkpoint = d.index
	}
}

// LoadedFrom says that the ledger has just been loaded, and is what the disk has in a checkpoint and its supplements.
func (l *Ledger) LoadedFrom(checkpoint uint64) {
	l.stored = stored{checkpoint: checkpoint, index: l.Tip().Index, spent: l.spent, current: true}
}

// writeDue adds the next few records that are due. They lie far apart, so they are fetched together.
func (s *Snapshot) writeDue() {
	t := &s.l.table
	var room [groupSize]*record
	group := room[:0]
	for s.next < t.slots && len(group) < groupSize {
		if s.next%8 == 0 && binary.LittleEndian.Uint64(t.changes[s.next:])&(uint64(due)*eachOfEight) == 0 {
			s.next = min(s.next+8, t.slots)
			continue
		}
		if t.changes[s.next]&due != 0 {
			group = append(group, t.at(s.next))
		}
		s.next++
	}
	var sum byte
	for _, r := range group {
		sum += r.fetch()
	}
	for _, r := range group {
		sum += t.name(r)[0]
	}
	prefetch.Keep(sum)
	for _, r := range group {
		s.save(r)
	}
}

// omits reports whether the disk has r as the snapshot would.
func (s *Snapshot) omits(r *record) bool { return s.supplement && s.l.table.changes[r.slot]&due == 0 }

// itemOf returns the item that the snapshot has for r, or zero for none.
func (s *Snapshot) itemOf(r *record) uint8 {
	c := s.l.table.changes[r.slot]
	switch needed := r.last.Kind() != 0 && (!r.once || r.queue != 0); {
	case !needed && s.supplement && c&onDisk != 0:
		return itemRemoved
	case !needed || !s.share.Has(s.l.table.name(r)):
		return 0
	case s.supplement && c&(onDisk|rewrittenBefore) == onDisk:
		return itemEntry
	}
	return itemRecord
}

// follows is a supplement's first item.
type follows struct {
	index   uint64 // it has what has changed since this batch
	firstID uint64 // and the ids from this one on
}

// codeFollows starts the ledger anew when it reads, but for its records and ids.
func (it *item) codeFollows(c *codec.Coder) {
	codec.U64(c, &it.follows.index)
	if codec.U64(c, &it.follows.firstID); !c.Reading() {
		return
	}
	was := it.l
	c.Require(it.supplements && it.whole && len(it.arrivals.list) == 0, "supplement out of place")
	if c.Require(it.follows.index <= was.Tip().Index, "a supplement before it is missing"); c.Err() != nil {
		return
	}
	was.table.tidy() // as after a batch, or values would keep pages in each size class that the supplements take them through
	it.l, it.session, it.idsRead = New(was.line, was.shard), nil, 0
	it.l.seed, it.l.table, it.l.ids = was.seed, was.table, was.ids
	it.l.ids.dropBefore(was.firstID)
}

func (it *item) codeRemoved(c *codec.Coder) {
	var name []byte
	if !c.Reading() {
		name = it.l.table.name(it.record)
	}
	c.Bytes(&name)
	if c.Require(it.follows.index != 0 || !c.Reading(), "a removal outside a supplement"); !c.Reading() || c.Err() != nil {
		return
	}
	hash := it.l.hash(name)
	if r := it.l.table.find(name, hash); r != nil {
		it.l.table.remove(r.slot, hash.hash)
	}
}
