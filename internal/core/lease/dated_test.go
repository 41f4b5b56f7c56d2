package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (s *shard) renewBy(made ledger.Made, lease time.Duration, settles bool) {
	s.silent.Renewed++
	s.Grew(s.now, settles, []ledger.Part{{Stamp: wire.Stamp{Session: s.silent.Session, Renewed: s.silent.Renewed}, Lease: lease, Made: made}})
}

func TestNoDatedLeaseEndsBeforeItsHolderStopsCountingIt(t *testing.T) {
	dated := 0
	for seed := range uint64(4000) {
		r := rand.New(rand.NewPCG(seed, 0))
		upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) + 1 }
		s, lease, gap, renewEvery := start(), time.Second+upTo(10*time.Second), upTo(2*outageAfter), 1+r.IntN(60)
		s.Scan(s, s.now)
		s.silent.Session[0]++
		for made, n := s.now, 0; n < 400; n++ {
			switch s.now += upTo(gap); {
			case r.IntN(renewEvery) == 0:
				made += upTo(s.now - made)
				s.renewBy(ledger.Made{Clock: (made * 99 / 100).Truncate(time.Microsecond), Proof: r.IntN(3) == 0}, lease, r.IntN(2) == 0)
			case r.IntN(30) == 0:
				s.EndEpoch()
			case seed >= 2000 && r.IntN(20) == 0: // a peer may have found the frame as soon as it was made
				s.Adopt([]wire.Silence{{Silent: s.silent, Lasted: upTo(s.now - made)}}, s.now)
			default:
				s.Grew(s.now, r.IntN(2) == 0, nil)
			}
			if len(s.Scan(s, s.now)) == 0 {
				continue
			}
			if lasted := s.now - made; lasted < lease+lease/100 {
				t.Fatalf("seed %d: a lease of %v has lasted %v", seed, lease, lasted)
			}
			if s.timers[s.silent.Session].end() >= s.settled {
				dated++
			}
		}
	}
	if dated == 0 {
		t.Error("no date has ended a lease")
	}
}

func TestALateFrameShortensOnlyAHoldersLease(t *testing.T) {
	for waits, steps := range map[bool]int{false: 4, true: 11} {
		s := start()
		s.waits = waits
		s.renewBy(ledger.Made{Clock: step, Proof: true}, time.Second, true)
		s.grow(9, step, true)
		s.renewBy(ledger.Made{Clock: 3 * step, Proof: true}, time.Second, true)
		s.expiresAfter(t, steps)
	}
}

func TestTheErrorOfASlowClockDoesNotAddUp(t *testing.T) {
	s := start()
	for range 1000 {
		s.grow(2, step, true)
		s.renewBy(ledger.Made{Clock: s.now * 95 / 100, Proof: true}, time.Second, true)
	}
	s.expiresAfter(t, 11)
}
