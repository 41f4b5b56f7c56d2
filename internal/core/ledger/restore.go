package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Kept is what a backup keeps of a record. Tickets, holders and the chain of
// entries belong to the old cluster.
type Kept struct {
	Name, Value []byte
	Version     uint64
	Idle        int64 // how much of a Once id's retention has run, in nanoseconds
	Deleted     bool  // it has only its version
	// A Once id that comes from a ledger has this in place of its name, of which only the prefix is left.
	id *spentID
	// It also has its date, if any, and a time of day by which it was spent.
	issued  date
	spentBy int64
}

// Compact returns all that a ledger keeps of a Once id.
func (k *Kept) Compact() [32]byte {
	if k.id != nil {
		return *k.id
	}
	return newSpentID(k.Name, wire.Memo{}) // format 1 knew nothing of its job
}

// Shard is the one to which it belongs in a cluster.
func (k *Kept) Shard(file *cluster.File) uint16 {
	if k.id != nil {
		return file.ShardAt(k.id.route())
	}
	return file.ShardOf(k.Name)
}

// Code implements codec.Format.
func (k *Kept) Code(c *codec.Coder) {
	c.Bytes(&k.Name)
	c.Bytes(&k.Value)
	codec.U64(c, &k.Version)
	codec.U64(c, &k.Idle)
	c.Require(len(k.Name) >= 1 && len(k.Name) <= wire.MaxName && len(k.Value) <= wire.MaxValue && k.Idle >= 0, "not a written record")
	c.Require(k.Version > 0 && k.Version < job.Unwritten(0), "a version that no write gives")
}

// Written yields each record that has a value, Once ids included, in no fixed order.
func (l *Ledger) Written(yield func(Kept) bool) {
	l.assertIdle()
	for at := range l.table.slots {
		r := l.table.at(at)
		if !r.once && l.hasValue(r) && !yield(Kept{Name: l.table.name(r), Value: l.table.value(r), Version: r.last.Version()}) {
			return
		}
	}
	k, n := Kept{Name: []byte(wire.OncePrefix), Version: 1}, l.firstID
	for _, m := range append(slices.Clone(l.marks), mark{ids: l.spent, age: l.age}) {
		for k.Idle, k.spentBy = l.age-m.age, l.spentBy(m); n < m.ids; n++ {
			if k.id, k.issued = l.ids.at(n), l.ids.date(n); !yield(k) {
				return
			}
		}
	}
}

// Deleted yields each record that has been deleted and not yet forgotten, in no fixed order.
func (l *Ledger) Deleted(yield func(Kept) bool) {
	l.assertIdle()
	for at := range l.table.slots {
		r := l.table.at(at)
		if l.isDeleted(r) && !l.lapsed(r, &l.counters) && !yield(Kept{Name: l.table.name(r), Version: r.last.Version(), Deleted: true}) {
			return
		}
	}
}

// Restored returns the state from which a restored shard starts, for Restore to
// fill. It stands at a batch 1 that nobody signs, in epoch 0, so nodes treat it as
// any checkpoint: one with an empty disk copies it from the others.
func Restored(file *cluster.File, shard uint16) *Ledger {
	l := New(file, shard)
	l.chain[0] = wire.Position{Index: 1, Hash: sig.Digest("lockledger/2/restored", file.ID, []byte{byte(shard >> 8), byte(shard)})}
	l.RestoreVersionFloor(lock.RestoredFloor(l.tickets))
	return l
}

// Restore adds a record as if the ticket before the incarnation's first had just written it.
// EndRestore must follow the last.
func (l *Ledger) Restore(k *Kept) {
	if wire.IsOnce(k.Name) {
		l.restoreID(k)
		return
	}
	r, ticket := l.table.at(l.table.ensure(k.Name, l.hash(k.Name))), l.tickets-1
	l.table.setValue(r, k.Value)
	content := wire.Content{Name: k.Name, HasValue: !k.Deleted, Value: k.Value}
	last := wire.Entry{
		Step:  lock.Step{Kind: lock.Written, Mode: lock.Exclusive, Ticket: ticket},
		After: lock.Summary{Version: k.Version, Content: content.Hash(), Next: ticket + 1, Granted: ticket},
	}
	last.After.Floor = min(l.VersionFloor(), lock.RestoredFloor(ticket)) // zero in an upgrade, which loses no write
	last.Pack(&r.last)
	r.headless = true
}

// restoredIDs are those that will share a mark.
type restoredIDs struct {
	ids     []spentID
	dates   []date
	spentBy int64
}

func (l *Ledger) restoreID(k *Kept) {
	ago := min(k.Idle/l.grain(), maxMarks)
	if l.restoring == nil {
		l.restoring = map[int64]*restoredIDs{}
	}
	if l.restoring[ago] == nil {
		l.restoring[ago] = new(restoredIDs)
	}
	r := l.restoring[ago]
	r.ids, r.dates, r.spentBy = append(r.ids, k.Compact()), append(r.dates, k.issued), max(r.spentBy, k.spentBy)
}

// EndRestore takes in the Once ids, oldest first, with marks from before the log began.
func (l *Ledger) EndRestore() {
	for _, ago := range slices.Backward(slices.Sorted(maps.Keys(l.restoring))) {
		r := l.restoring[ago]
		for i := range r.ids {
			l.keepID(&r.ids[i], r.dates[i])
		}
		delete(l.restoring, ago)
		l.marks = append(l.marks, mark{l.spent, -ago * l.grain(), r.spentBy})
	}
	l.restoring = nil
}

// Upgraded is Restored for a shard that goes on from a log of format 1, in the same incarnation.
// It stands at a batch that nobody signs, above all of that log. Tickets is above all that were drawn there.
func Upgraded(file *cluster.File, shard uint16, at wire.Position, tickets uint64) *Ledger {
	l := New(file, shard)
	l.chain[0], l.tickets = at, tickets
	return l
}

// RestoreHolder gives locks to a session that nobody can speak for, since their old holder
// may still trust its lease. They leave by ordinary expiry. It must follow EndRestore.
func (l *Ledger) RestoreHolder(short wire.ShortID, key sig.PublicKey, lease time.Duration, locks []wire.Claim) {
	// Its name is that of a frame which nobody has signed or enrolled.
	f := wire.Frame{Shard: l.shard, Number: 1, Key: key, Start: &wire.Start{Cluster: l.file.ID, Short: short, Lease: lease, Role: cluster.Reader}}
	f.Rehash()
	l.begin()
	l.work.limits = l.limits()
	s := l.accept(&f, nil)
	l.frame = &framed{session: s}
	for i, held := range locks {
		l.open(s, &wire.Op{Number: uint64(i + 1), Claims: []wire.Claim{held}}, []hashed{l.hash(held.Name)}, nil)
	}
	l.finish()
	s.drop()
	s.evicted, s.quota.unsettled, l.journals = true, unsettled{}, nil
}

// Save passes write a whole snapshot, for a ledger that can stand still meanwhile.
func (l *Ledger) Save(write func(chunk []byte) error) error {
	s := l.Snapshot()
	defer s.Abandon()
	for {
		chunks, last, err := s.Next()
		for i := 0; err == nil && i < len(chunks); i++ {
			err = write(chunks[i])
		}
		if err != nil || last {
			return err
		}
	}
}
