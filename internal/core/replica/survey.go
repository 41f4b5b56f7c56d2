package replica

import (
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds the newest checkpoint for a refill. Witnesses write theirs in
// turns, and the log after the oldest can be longer than the checkpoint itself.

// The reply to a Fetch from here has no batches, and names the checkpoint.
const pastTheLog = math.MaxInt64

// refillFromNewest begins a refill from source, and asks the other witnesses for a newer checkpoint meanwhile.
func (r *Replica) refillFromNewest(index uint64, source core.Peer) {
	r.beginRefill(index, source)
	r.timesCopy = !r.refillFailed && !r.KeepsNoLog
	// After a failure, the newest may be the very one that cannot be had.
	for n, w := range r.File.Shards[r.Shard].Witnesses {
		if !r.refillFailed && n != source.N && w.Key != r.Member.Credential.Key {
			r.env.Send(core.Witness(n), &wire.Fetch{From: pastTheLog})
		}
	}
}

// surveyed has the refill start over from a newer checkpoint. Each witness answers
// once, so that wastes only what was copied in a round trip.
func (r *Replica) surveyed(from core.Peer, m *wire.Fetched) {
	f := r.refill
	if f != nil && m.Checkpoint > f.checkpoint && (f.newer == nil || m.Checkpoint > f.newer.want.Checkpoint) {
		f.newer = &stream{source: from, want: wire.FetchChunk{Checkpoint: m.Checkpoint}}
	}
}

// askFresh asks the source for a new checkpoint, once the copy has proved slower than the writing of one.
// Copying that while it is written then takes no longer, and leaves less log to replay.
func (r *Replica) askFresh(f *refill) {
	if !r.timesCopy || f != r.refill || f.live() || f.forgotten || f.tip != nil || f.taken < r.CheckpointAfter/2 {
		return
	}
	r.timesCopy = false
	if r.env.Now()-f.flowed > time.Duration(f.taken)*time.Second/copiedRate {
		r.env.Send(f.streams[0].source, &wire.Fetch{From: pastTheLog, Fresh: true})
	}
}
