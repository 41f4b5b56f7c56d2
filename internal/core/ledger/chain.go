package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has all that a ledger can be asked while it is busy.

// known is what it answers from, besides its chain.
type known struct {
	rules             uint16
	time, today       int64
	tickets           uint64
	revoked           map[sig.PublicKey]bool
	newest            map[sig.PublicKey]cluster.Rights
	records, sessions int
	ids               int
	deferred          bool
	full              bool
	footprint         int64
	written           int
	stop              uint64
	state             cluster.State

	undated, mostUndated uint64
}

func (l *Ledger) known() known {
	if l.busy {
		return l.before
	}
	ids := int(l.spent - l.firstID)
	footprint := l.table.footprint.measure() + int64(ids)*perID + int64(l.ids.dates.len())*perDatePage + int64(l.traces.count)*perTrace
	return known{l.rules, l.time, l.clock.today(), l.tickets, l.revoked, l.newest, l.table.len(), len(l.sessions), ids, len(l.ready) > 0 || l.putOff, l.room.full, footprint, l.table.footprint.records, l.stop, l.freeze.state, l.undated, l.mostUndated()}
}

// Tip is the last batch applied.
func (l *Ledger) Tip() wire.Position { return l.chain[len(l.chain)-1] }

// Settled is the last batch whose certificate is in the log.
func (l *Ledger) Settled() wire.Position { return l.chain[0] }

// Fixed is the index at which Undo stops. That batch is certified.
func (l *Ledger) Fixed() uint64 { return l.Tip().Index - uint64(len(l.journals)) }

// UnchangedSince returns a batch after which none has made an entry of a record or an id. It is never before Fixed.
func (l *Ledger) UnchangedSince(name []byte) uint64 {
	l.assertIdle()
	r := l.table.find(name, l.hash(name)) // which keeps all that an undo may need
	for i := len(l.journals) - 1; r != nil && i >= 0; i-- {
		if slices.ContainsFunc(l.journals[i].undos, func(u stepUndo) bool { return u.slot == r.slot }) {
			return l.Fixed() + uint64(i) + 1
		}
	}
	return l.Fixed()
}

// At returns the batch at an index from Settled to Tip.
func (l *Ledger) At(index uint64) (wire.Position, bool) {
	if index < l.Settled().Index || index > l.Tip().Index {
		return wire.Position{}, false
	}
	return l.chain[index-l.Settled().Index], true
}

// Has reports whether p is one of the batches from Settled to Tip.
func (l *Ledger) Has(p wire.Position) bool {
	mine, ok := l.At(p.Index)
	return ok && mine == p
}

// Heavy reports whether the batches that the next would leave unsettled carry
// wire.HeavyBytes. It errs low in a ledger that was loaded since the first of them.
func (l *Ledger) Heavy(settles *wire.Settlement) bool {
	after, load := l.Fixed(), 0
	if settles != nil {
		after = min(max(after, settles.Position.Index), l.Tip().Index)
	}
	for _, j := range l.journals[after-l.Fixed():] {
		load += j.load
	}
	return load >= wire.HeavyBytes
}

// Rules are those of the batch at the tip.
func (l *Ledger) Rules() uint16 { return l.known().rules }

// has reports whether the batch that is running, or else the last one, has a feature.
func (l *Ledger) has(f wire.Feature) bool { return f.In(l.rules) }

// Stop is the index of the batch with which the tip's set of witnesses has stopped, or zero.
func (l *Ledger) Stop() uint64 { return l.known().stop }

// Time is log time: the latest certificate's, in Unix nanoseconds.
func (l *Ledger) Time() int64 { return l.known().time }

// Today is the time of day by which credentials expire. Unlike Time, it follows a majority's clocks back.
func (l *Ledger) Today() int64 { return l.known().today }

// Revoked reports whether the owner has barred a key.
func (l *Ledger) Revoked(key sig.PublicKey) bool { return l.known().revoked[key] }

// Rights returns what is left of a certificate's, given the narrower ones of its key that the shard has seen.
func (l *Ledger) Rights(key sig.PublicKey, certified cluster.Rights) cluster.Rights {
	if l.busy { // without known, since each of a client's messages asks
		return certified.Within(l.before.newest[key])
	}
	return certified.Within(l.newest[key])
}

// Drawn counts the tickets drawn in this incarnation: one for each record of each request.
func (l *Ledger) Drawn() uint64 { return l.known().tickets - 1 - uint64(l.line.Incarnation)<<48 }

// IDs counts the spent Once ids that the shard remembers.
func (l *Ledger) IDs() int { return l.known().ids }

// CountWritten counts the records that have been written, deleted ones until they are freed, and neither Once ids nor names that are only locked.
func (l *Ledger) CountWritten() int { return l.known().written }

// Size counts the records in memory, and the sessions.
func (l *Ledger) Size() (records, sessions int) {
	k := l.known()
	return k.records, k.sessions
}

// State says whether the shard is frozen or sealed.
func (l *Ledger) State() cluster.State { return l.known().state }

// Full reports whether the shard refuses to grow.
func (l *Ledger) Full() bool { return l.known().full }

// Footprint estimates the bytes of memory that written records take. It differs from node to node.
func (l *Ledger) Footprint() int64 { return l.known().footprint }
