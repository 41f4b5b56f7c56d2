package replica

import (
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds the newest checkpoint before a refill. Witnesses write theirs in
// turns, and the log after the oldest can be longer than the checkpoint itself.

const (
	// A witness that takes longer to answer is too far away to be worth the change.
	surveyFor = 100 * time.Millisecond
	// The reply to a Fetch from here has no batches, and names the checkpoint.
	pastTheLog = math.MaxInt64
)

// survey is the start of a refill, while its source may still change.
type survey struct {
	unheard int
	until   time.Duration
}

// refillFromNewest begins a refill from source, or from a witness whose checkpoint is newer.
func (r *Replica) refillFromNewest(index uint64, source core.Peer) {
	r.beginRefill(index, source)
	s := &survey{until: r.env.Now() + surveyFor}
	r.refill.survey = s
	// After a failure, the newest may be the very one that cannot be had.
	for n, w := range r.File.Shards[r.Shard].Witnesses {
		if !r.refillFailed && n != source.N && w.Key != r.Member.Credential.Key {
			r.env.Send(core.Witness(n), &wire.Fetch{From: pastTheLog})
			s.unheard++
		}
	}
}

func (r *Replica) surveyed(from core.Peer, m *wire.Fetched) {
	f := r.refill
	if f == nil || f.survey == nil {
		return
	}
	f.survey.unheard--
	if m.Checkpoint > f.checkpoint {
		f.checkpoint, f.streams[0] = m.Checkpoint, &stream{source: from, want: wire.FetchChunk{Checkpoint: m.Checkpoint}}
	}
}

// surveying reports whether the refill has to wait for more answers.
func (r *Replica) surveying() bool {
	f := r.refill
	if s := f.survey; s != nil && (s.unheard <= 0 || r.env.Now() >= s.until) {
		f.survey = nil
		r.env.Log().Info("refilling from a checkpoint", "witness", f.streams[0].source.N, "batch", f.checkpoint)
	}
	return f.survey != nil
}
