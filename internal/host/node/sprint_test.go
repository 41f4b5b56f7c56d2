package node

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
)

func TestABacklogIsReplayedInWhicheverWayIsFaster(t *testing.T) {
	var now time.Duration
	s := newSprinter(3, func() time.Duration { return now })
	defer s.Close()
	const batches, usual, stall = 8000, 1000 * time.Microsecond, 50 * time.Millisecond
	// The machine has idle cores, then none, and then has them again. Now and then the whole process stalls.
	for _, sprinting := range []time.Duration{usual * 2 / 3, usual * 2, usual * 2 / 3} {
		began, best := now, time.Duration(0)
		for i := range batches {
			s.sprint(32<<10, func(crew ledger.Crew) {
				if now += usual; crew != nil {
					now += sprinting - usual
				}
				if best += min(usual, sprinting); i%500 == 250 {
					now, best = now+stall, best+stall
				}
			})
		}
		if took := now - began; took > best*11/10 {
			t.Errorf("with %v for a batch in a sprint, the backlog took %v, and the faster way takes %v", sprinting, took, best)
		}
	}
}

func TestOnlyOneShardSprintsAtATime(t *testing.T) {
	var now time.Duration
	s := newSprinter(3, func() time.Duration { now += time.Millisecond; return now })
	defer s.Close()
	s.sprint(stintBytes, func(ledger.Crew) {})
	var first, second ledger.Crew = nil, s
	s.sprint(1, func(crew ledger.Crew) {
		first = crew
		s.sprint(1, func(crew ledger.Crew) { second = crew })
	})
	if first == nil || second != nil {
		t.Errorf("the first shard has the threads: %v; the second: %v", first != nil, second != nil)
	}
}
