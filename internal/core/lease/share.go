package lease

import (
	"container/heap"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file carries silences over a witness's restart. Timers live in memory, and an expiry needs f+1, so rolling
// restarts would keep a dead holder's locks. Witnesses do not lie, so time that one has counted has passed for all.

// Live sessions renew at least this often, so one that has been silent twice as long is rare.
const shareEvery = time.Second

// Share returns the silences that the peers should be told of now, if any. Those that are due soonest tend to come first.
func (l *Timers) Share(sessions Ledger) (long []wire.Silence) {
	if l.settled-l.shared < shareEvery {
		return nil
	}
	l.shared = l.settled
	for _, t := range l.due {
		if lasted := l.settled - t.since; lasted > 2*shareEvery && len(long) < MaxSilent && sessions.Current(t.Silent) {
			long = append(long, wire.Silence{Silent: t.Silent, Lasted: lasted})
		}
	}
	return long
}

// Adopt takes a peer's count where that is longer, but never back beyond a sign of life.
func (l *Timers) Adopt(silences []wire.Silence, now time.Duration) {
	moved := false
	for _, s := range silences {
		t := l.timers[s.Session]
		if t == nil || t.Silent != s.Silent {
			continue
		}
		since := l.silence.reading(now) - s.Lasted
		if t.proved != 0 {
			since = max(since, t.provedAt)
		}
		if since < t.since {
			t.date = t.sooner(t.since - since)
			t.since, moved = since, true
			t.excused = min(t.excused, maxExcused-outageAfter) // the peer may have counted the gap that is under way here
			t.look = min(t.look, t.end())
		}
	}
	if moved {
		heap.Init(&l.due)
	}
}
