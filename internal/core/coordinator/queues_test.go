package coordinator

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
)

func TestPaceWhileClientsWaitForLocks(t *testing.T) {
	const round, sessions, usual = 4 * time.Millisecond, 16, longestGap
	for name, c := range map[string]struct {
		queues, frames, bytes int
		urgent                bool
		gap, round, want      time.Duration
	}{
		"nobody waits":                   {0, 1, 0, false, longestGap, round, usual},
		"one queue":                      {1, 1, 0, true, longestGap, round, round / 16},
		"many, and quick witnesses":      {manyQueues, 1, 0, true, batchGap, round, round / 16},
		"many, and a long round":         {manyQueues, 1, 0, true, longestGap, 10 * round, usual},
		"many, and few frames":           {manyQueues, sessions / 2, 0, true, longestGap, round, longestGap * 3 / 2},
		"many, and nearly all frames":    {manyQueues, sessions - 1, 0, true, longestGap, round, batchGap},
		"many, and a few frames of bulk": {manyQueues, 1, batchBytes, true, longestGap, round, batchGap},
	} {
		result := &ledger.Result{Queues: c.queues, Parts: make([]ledger.Part, sessions)}
		leader := &Coordinator{term: &term{pacer: core.Pacer{Gap: c.gap}, flight: []*flight{{result: result}}}}
		leader.term.pacer.Finished(0, c.round)
		leader.routes.byPeer = map[core.Peer]*route{}
		for n := range sessions {
			leader.routes.byPeer[core.Peer{N: n}] = nil
		}
		leader.intake = intake{ready: make([]*arrival, c.frames), bytes: c.bytes, urgent: c.urgent}
		if got := leader.dueForQueues(usual); got != c.want {
			t.Errorf("%s: the next batch is due after %v, want %v", name, got, c.want)
		}
	}
}
