package ledger

import (
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds one cut across all shards. Each step of a transfer cites the
// certified batch of the step before it, on the other shard. Ledgers that hold
// all that the others cite are a cut: a pin's write comes with its home's
// commit, and a home's commit with each pin, written or still held. A pin that
// ends without its write cites the home's refusal, so no cut joins it to a commit that was dropped.

// follow notes that what comes next depends on another shard's batch. It leaves the list from before this batch as it was, for an undo.
func (l *Ledger) follow(cites *[]wire.Citation, before []wire.Citation, shard uint16, batch wire.Citation) {
	if *cites != nil && batch.Index <= (*cites)[shard].Index {
		return
	}
	if len(*cites) == 0 || len(before) > 0 && &(*cites)[0] == &before[0] {
		*cites = make([]wire.Citation, len(l.file.Shards))
		copy(*cites, before)
	}
	(*cites)[shard] = batch
	l.noteCite(shard, batch)
}

// cite is kept by session, so that a false one is traced to its worker and goes with it.
func (l *Ledger) cite(s *session, op *wire.Op) {
	if op.Shard != l.shard && int(op.Shard) < len(l.file.Shards) && l.may(s, cluster.Worker) {
		l.follow(&s.cites, l.work.journal.sessions[s.inJournal].was.cites, op.Shard, wire.Citation{Index: op.Number, Hash: op.Hash})
		s.citedAt = l.age
	}
}

// citedLately keeps a session whose cites a cut may need. It goes by the log's age, which no leader
// can hurry. Under rules 1, clocks that jump ahead make every session look long idle.
func (l *Ledger) citedLately(s *session) bool {
	return s.cites != nil && l.age-s.citedAt <= int64(wire.ForgetAfter)
}

// Need is a batch of another shard, on which a ledger depends.
type Need struct {
	Shard uint16
	Index uint64
	Hash  sig.Hash
	// Session is the one that cited it, if any. A worker can cite a batch that does not exist.
	Session wire.SessionID
}

// Cited yields what the last few minutes of the log depend on, in no fixed order.
func (l *Ledger) Cited(yield func(Need) bool) {
	add := func(cites []wire.Citation, by wire.SessionID) bool {
		for shard, batch := range cites {
			if batch.Index != 0 && !yield(Need{uint16(shard), batch.Index, batch.Hash, by}) {
				return false
			}
		}
		return true
	}
	for id, s := range l.sessions {
		if !add(s.cites, id) {
			return
		}
	}
	add(l.carried, wire.SessionID{})
}

// Contradicts reports whether the ledger has another batch in the place of one that is needed.
// Then the cite is false, or the ledger ends in batches that were dropped. Those that are settled cannot be.
func (l *Ledger) Contradicts(need Need) bool {
	mine, ok := l.At(need.Index)
	return ok && need.Index > l.Settled().Index && mine.Hash != need.Hash
}

// Behind takes each shard's ledger, in order of shard, each at a certified batch
// of the last few minutes. It returns nothing if they are a cut. Otherwise
// replay each shard that it names up to that batch, and ask again.
//
// Stop at that batch exactly. Then no shard has to go beyond where it stood when
// the latest of the first tips was certified, however busy the cluster is.
func Behind(ledgers []*Ledger) (needs []Need) {
	for _, l := range ledgers {
		for need := range l.Cited {
			if need.Index > ledgers[need.Shard].Tip().Index {
				needs = append(needs, need)
			}
		}
	}
	return needs
}

// Complete saves, in a cut, the writes that are committed at home and still on
// their way to a pin. Then the records show each transfer whole or not at all.
// The ledgers have left their logs, and must not be extended or undone.
func Complete(ledgers []*Ledger) {
	for _, l := range ledgers {
		l.begin()
	}
	for _, home := range ledgers {
		for _, id := range slices.SortedFunc(maps.Keys(home.sessions), wire.SessionID.Compare) {
			s := home.sessions[id]
			for _, op := range slices.Sorted(maps.Keys(s.remembered)) {
				for _, f := range s.remembered[op].facts(wire.Ref{Shard: home.shard, Session: id, Op: op}) {
					ledgers[f.To()].unpin(f)
				}
			}
		}
	}
	for _, l := range ledgers {
		l.finish()
	}
}

// Unfinished counts the orphans, and the commits that are remembered for other shards.
func (l *Ledger) Unfinished() (orphans, commits int) {
	for _, s := range l.sessions {
		orphans, commits = orphans+s.orphans, commits+len(s.remembered)
	}
	return orphans, commits
}
