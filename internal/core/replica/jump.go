package replica

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// pace is how fast a replica has been catching up.
type pace struct {
	since time.Duration
	bytes int64
	asked bool // for a fresh checkpoint
}

// weighJump asks for a fresh checkpoint if the rest of the log would take over twice as long as the copy of one.
func (r *Replica) weighJump(source core.Peer, m *wire.Fetched) {
	p, now := &r.fetch.pace, r.env.Now()
	if m.Rest <= 4*r.CheckpointAfter || r.KeepsNoLog || r.fetch.refilled {
		*p = pace{}
		return
	} else if p.since == 0 {
		p.since = now
		return
	}
	for _, b := range m.Batches {
		p.bytes += int64(len(b))
	}
	if p.asked || p.bytes <= r.CheckpointAfter/2 {
		return
	}
	_, size := r.Store.Checkpoint()
	if (now-p.since).Seconds()*float64(m.Rest)/float64(p.bytes) > 2*float64(size)/freshRate {
		p.asked = true
		r.env.Send(source, &wire.Fetch{From: pastTheLog, Fresh: true})
	}
}
