package coordinator

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// This file paces batches while clients wait for each other's locks. A contended record
// changes hands once a round, and pacing is a good part of one. See journal/standing-queues.md.

const (
	// With so many queues moving in the batches in flight, nearly every batch would hurry.
	manyQueues = 6
	// Fewer clients than this make no wave of frames that is worth waiting for.
	leastWave = 8
)

// dueForQueues is when the next batch is cut, given when it would be if nobody waited.
//
// A batch that frees an awaited record hurries, while those are few or the witnesses keep up: they are quick, or rounds are long. Otherwise
// hurried batches would only wait for each other there. Each delivery then brings a frame from about every session that it reaches,
// and the batch waits for those.
func (c *Coordinator) dueForQueues(due time.Duration) time.Duration {
	t, in := c.term, &c.intake
	last, hurried := t.pacer.Last(), t.pacer.Round()/(core.MaxInFlight/2)
	queues, sessions := 0, 0
	for _, f := range t.flight {
		queues, sessions = queues+f.result.Queues, max(sessions, len(f.result.Parts))
	}
	keepUp := t.pacer.Gap <= max(hurried, (batchGap+longestGap)/2)
	switch mayHurry := queues < manyQueues || len(c.routes.byPeer) < leastWave || keepUp; {
	case mayHurry && in.urgent:
		return min(due, last+hurried)
	case mayHurry:
		return due
	case len(in.ready) >= sessions-sessions/16 || in.bytes >= batchBytes/2:
		return min(due, last+batchGap)
	}
	return max(due, last+t.pacer.Gap*3/2)
}
