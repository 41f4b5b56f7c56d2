package replica

import (
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file replays batches that a witness has stored, and chooses the threads for that.

const (
	// aloneBytes is the size up to which the usual crew is no help. Its threads sleep between the passes of a batch, and wake too late.
	aloneBytes = 96 << 10
	// A backlog of more batches than this is worth more cores. A standby that keeps up never has one.
	longBacklog = 200
)

// Replay applies a child of the tip that a witness has stored.
func (r *Replica) Replay(b *Batch) (*ledger.Result, error) { return r.replayTowards(b, r.fetch.end) }

// replayTowards is Replay for a log that is known to go on up to an index.
func (r *Replica) replayTowards(b *Batch, end uint64) (result *ledger.Result, err error) {
	replay := func(crew ledger.Crew) {
		if crew != nil || len(b.Body) <= aloneBytes {
			r.Ledger.Crew = crew
		}
		result, err = r.Ledger.Replay(&b.Header, b.Parsed)
		r.Ledger.Crew = r.Crew
	}
	if r.Sprint != nil && r.farFrom(end) {
		r.Sprint(len(b.Body), replay)
	} else {
		replay(nil)
	}
	if err == nil {
		r.Grew(wire.Size(&b.Batch))
	}
	return result, err
}

func (r *Replica) farFrom(end uint64) bool { return end > r.Ledger.Tip().Index+longBacklog }
