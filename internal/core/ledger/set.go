package ledger

import (
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Each batch runs by the cluster file of its epoch, which gives the quorum, the owner and the retention.

// Learn gives the ledger a later file of its line. It may be busy.
func (l *Ledger) Learn(newer *cluster.File) { l.line = newer }

// File is the cluster file of the batch at the tip.
func (l *Ledger) File() *cluster.File { return l.line.At(l.Tip().Epoch) }

// fileFor returns the file of the next batch. Only a new-view batch can bring another.
func (l *Ledger) fileFor(body *wire.Body) (*cluster.File, error) {
	if len(body.ViewChanges) == 0 || body.ViewChanges[0].Epoch.Set() == l.file.Set() {
		return l.file, nil
	}
	return verify.FileAt(l.line, body.ViewChanges[0].Epoch)
}

// enterSet starts a batch under its file, and notes the set's stop.
func (l *Ledger) enterSet(file *cluster.File, rules uint16, body *wire.Body) {
	if file != l.file {
		if file.Retention != l.file.Retention {
			l.pastRetentions = append(l.pastRetentions, pastRetention{l.age, int64(l.file.Remembers())})
		}
		// Another retention must not lower the wear, or names that only some nodes have freed would come back.
		wear := l.wear(&l.counters)
		l.file, l.stop, l.allowance.stated = file, 0, l.statedFor(file, rules)
		l.chains += wear - l.wear(&l.counters)
		l.allowance.sum()
	}
	if _, stops := wire.StopFor(body.ViewChanges); stops && l.stop == 0 {
		l.stop = uint64(l.work.index)
	}
}

// statedFor moves the allowances of the witnesses that stay to their places in the next file. One that is down could not state its own again.
func (l *Ledger) statedFor(next *cluster.File, rules uint16) (stated []statement) {
	if !wire.AllowancesOutlastChanges.In(rules) {
		return nil
	}
	for _, w := range next.Shards[l.shard].Witnesses {
		var kept statement
		for n, was := range l.file.Shards[l.shard].Witnesses {
			if was.Key == w.Key {
				kept = l.allowance.of(n)
			}
		}
		stated = append(stated, kept)
	}
	return stated
}

// barUnenrolled bars the sessions whose certificates the file no longer accepts, and returns them.
// Closing their links is not enough, since a leader or a gateway can still bring their frames.
func (l *Ledger) barUnenrolled() (barred []*session) {
	enrolled := map[cluster.Credential]bool{}
	unenrolled := map[*session]bool{}
	for _, s := range l.sessions {
		c := s.start.Credential(s.key)
		if _, checked := enrolled[c]; !checked {
			enrolled[c] = l.file.Enrolled(c)
		}
		if !enrolled[c] && !s.evicted {
			unenrolled[s] = true
		}
	}
	barred = byID(unenrolled)
	for _, s := range barred {
		l.touch(s)
		s.evicted = true
	}
	return barred
}
