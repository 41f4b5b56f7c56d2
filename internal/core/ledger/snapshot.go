package ledger

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const chunkSize = 128 << 10

// Snapshot is the state at one batch, written out while later batches apply. It
// walks the sessions and the table a chunk at a time, and what is about to change is saved
// first, so it needs neither a pause nor a second copy of the state.
type Snapshot struct {
	Position   wire.Position
	l          *Ledger
	share      wire.Share
	forDisk    bool // it is a checkpoint or a supplement
	supplement bool
	sessions   sessionWalk
	ids        idWalk
	rows       []traceRow // yet to be written
	next       slot
	chunks     chunks
	// was has what records with long values were, so that a read need not copy one.
	was map[*record]*record
}

// chunks collects encoded items.
type chunks struct {
	full   [][]byte
	queued int // bytes in full
	open   []byte
	unused [][]byte
	item   item
	coder  codec.Coder
}

func (k *chunks) add(tag uint8) {
	k.item.tag, k.coder = tag, codec.Writer(k.open)
	k.item.Code(&k.coder)
	k.grow(k.coder.Rest())
}

// grow is given the open chunk with more items.
func (k *chunks) grow(open []byte) {
	if k.open = open; len(k.open) >= chunkSize {
		k.full, k.queued = append(k.full, k.open), k.queued+len(k.open)
		if n := len(k.unused); n > 0 {
			k.open, k.unused = k.unused[n-1][:0], k.unused[:n-1]
		} else {
			k.open = make([]byte, 0, chunkSize+1024)
		}
	}
}

// take removes an eighth of the full chunks, so that a long queue leaves in large
// writes and yet gets shorter after each.
func (k *chunks) take() [][]byte {
	taken := slices.Clone(k.full[:(len(k.full)+7)/8])
	k.full = slices.Delete(k.full, 0, len(taken))
	for _, chunk := range taken {
		k.queued -= len(chunk)
	}
	return taken
}

// Snapshot begins a snapshot of the state at the tip. Only one runs at a time.
func (l *Ledger) Snapshot() *Snapshot { return l.SnapshotOf(wire.Share{}) }

// SnapshotOf begins a snapshot of one share. A Loader takes the chunks of all shares, interleaved
// in any way. Its caller must see to it that they are of one batch, and that each has ended.
func (l *Ledger) SnapshotOf(share wire.Share) *Snapshot {
	s := l.newSnapshot(share)
	if share.N == 0 {
		s.writeHead()
	}
	return s
}

func (l *Ledger) newSnapshot(share wire.Share) *Snapshot {
	l.assertIdle()
	assert(l.snapshot == nil, "two snapshots at once")
	assert(l.restoring == nil, "snapshot before EndRestore")
	assert(!l.table.outline, "snapshot of an outline")
	s := &Snapshot{Position: l.Tip(), l: l, share: share, ids: idWalk{l.firstID, l.spent}, was: map[*record]*record{}}
	l.snapshot, s.chunks.item.l = s, l
	l.saves++
	return s
}

// writeHead adds all that is neither a record, an id nor a session, and starts the walk through those.
func (s *Snapshot) writeHead() {
	l, k := s.l, &s.chunks
	if k.add(itemHead); l.room.changed != 0 {
		k.add(itemRoom)
	}
	if wire.TrialCheckpoint.In(l.rules) {
		k.add(itemTrial)
	}
	if l.freeze.number != 0 {
		k.add(itemFreeze)
	}
	if l.below != (below{}) {
		k.add(itemBelow)
	}
	if l.stop != 0 {
		k.add(itemStop)
	}
	if l.has(wire.TracesByAge) {
		s.rows = l.traces.rows
	}
	if l.has(wire.DeletedRecordsLapse) || l.VersionFloor() > 0 {
		k.add(itemDeletions)
	}
	if len(l.pastRetentions) > 0 {
		k.add(itemRetentions)
	}
	if l.hasTimes() {
		k.add(itemTimes)
	}
	if len(l.lines.used()) > 0 {
		k.add(itemTurns)
	}
	if l.peeks.latest != 0 {
		k.add(itemPeeks)
	}
	if len(l.gaps) > 0 {
		k.add(itemGaps)
	}
	if len(l.places) > 0 {
		k.add(itemPlaces)
	}
	if len(l.floors) > 0 {
		k.add(itemFloors)
	}
	for _, k.item.client = range slices.SortedFunc(maps.Keys(l.evicted), compareClients) {
		k.add(itemEvicted)
	}
	for _, k.item.client.Key = range slices.SortedFunc(maps.Keys(l.newest), compareKeys) {
		k.add(itemNewest)
	}
	if l.has(wire.FillersStopFirst) {
		k.add(itemGrowth)
	}
	for _, k.item.client.Key = range slices.SortedFunc(maps.Keys(l.intakes), compareKeys) {
		k.add(itemIntake)
	}
	for _, k.item.ready = range l.ready {
		k.add(itemReady)
	}
	s.sessions = sessionWalk{lists: maps.Clone(l.roster).take(math.MaxInt64), unsettled: map[*quota]unsettled{}}
}

// note must come before any change to r, and save too before one to its value.
func (s *Snapshot) note(r *record) {
	if r.valueLen < wire.LongValue {
		s.save(r)
		return
	}
	if r.saved != s.l.saves && s.was[r] == nil {
		s.was[r] = new(*r)
	}
}

func (s *Snapshot) save(r *record) {
	if r.saved == s.l.saves || s.omits(r) {
		return
	}
	if r.saved, r.marked = s.l.saves, 0; r.valueLen >= wire.LongValue {
		was := cmp.Or(s.was[r], r)
		delete(s.was, r)
		was.blob = r.blob // which may have moved
		r = was
	}
	if tag := s.itemOf(r); tag != 0 {
		s.chunks.item.record = r
		if s.chunks.add(tag); s.forDisk {
			s.l.table.changes[r.slot] |= onDisk
		}
	}
}

// ErrAbandoned means that the batch at which a snapshot began has been undone.
var ErrAbandoned = errors.New("snapshot abandoned")

// Next returns the next chunks, and whether they are the last. The snapshot may
// be used only once its batch is certified, which Kept tells.
func (s *Snapshot) Next() (taken [][]byte, last bool, err error) {
	s.l.assertIdle()
	if s.l.snapshot != s {
		return nil, false, ErrAbandoned
	}
	for len(s.chunks.full) == 0 && s.sessions.left() {
		s.writeSessions()
	}
	t := &s.l.table
	for s.next < t.slots && len(s.chunks.full) == 0 {
		if s.supplement {
			s.writeDue()
		} else {
			s.save(t.at(s.next))
			s.next++
		}
	}
	for len(s.chunks.full) == 0 && s.ids.left() {
		s.writeIDs()
	}
	for len(s.chunks.full) == 0 && len(s.rows) > 0 {
		s.writeTraces()
	}
	k := &s.chunks
	if taken = k.take(); s.sessions.left() || len(s.rows) > 0 || s.ids.left() || s.next < t.slots || len(k.full) > 0 {
		return taken, false, nil
	}
	taken, k.open = append(taken, append(k.open, itemEnd)), nil
	return taken, true, nil
}

// Reuse takes back chunks from Next that nothing reads any more.
func (s *Snapshot) Reuse(taken [][]byte) {
	const most = 16
	s.l.assertIdle()
	s.chunks.unused = append(s.chunks.unused, taken[:min(len(taken), most-len(s.chunks.unused))]...)
}

// Queued is how many bytes wait for Next. Later batches add the records that they
// change, so the caller must hold those back if it cannot keep up.
func (s *Snapshot) Queued() int {
	s.l.assertIdle()
	return s.chunks.queued + s.sessions.queued
}

// Kept reports whether the snapshot's batch is certified by now.
func (s *Snapshot) Kept() (bool, error) {
	if s.l.snapshot != s {
		return false, ErrAbandoned
	}
	return s.l.Fixed() >= s.Position.Index, nil
}

// Abandon ends the snapshot, finished or not.
func (s *Snapshot) Abandon() {
	s.l.assertIdle()
	if s.l.snapshot == s {
		s.l.snapshot, s.chunks, s.was, s.sessions, s.rows = nil, chunks{}, nil, sessionWalk{}, nil
	}
}
