package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Two witnesses get batches at any pace, lose epochs and adopt each other's counts. The leases are long enough to use up maxExcused.
func TestNoPaceOfBatchesOrEpochsEndsALeaseEarly(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) + 1 }
		lease, gap := time.Second+upTo(20*time.Second), step+upTo(outageAfter)
		settleEvery, epochEvery := 1+r.IntN(10), 2+r.IntN(60)
		witnesses := []*shard{start(), start()}
		now, silent := witnesses[0].now, wire.Silent{Session: wire.SessionID{1}, Renewed: 1}
		for _, s := range witnesses {
			s.Scan(s, now)
			s.silent = silent
			s.Grew(now, true, []ledger.Part{{Stamp: wire.Stamp{Session: silent.Session, Renewed: silent.Renewed}, Lease: lease}})
		}
		for renewed := now; ; {
			now += upTo(gap)
			n := r.IntN(2)
			s := witnesses[n]
			if r.IntN(epochEvery) == 0 {
				s.EndEpoch()
			} else {
				s.Grew(now, r.IntN(settleEvery) == 0, nil)
			}
			expired := len(s.Scan(s, now)) > 0
			if lasted := now - renewed; expired && lasted < lease+lease/100 || lasted > time.Hour {
				t.Fatalf("seed %d: a lease of %v has lasted %v", seed, lease, lasted)
			}
			if expired {
				break
			}
			witnesses[1-n].Adopt(s.Share(s), now)
		}
	}
}
