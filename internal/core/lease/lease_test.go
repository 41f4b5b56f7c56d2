package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Any key can have that many sessions fall silent. If no batch could hold their expiry, no leader would get past it.
func TestTheLargestExpiryFitsABatch(t *testing.T) {
	body := &wire.Body{
		Notices: slices.Repeat([]wire.Notice{{Silent: make([]wire.Silent, MaxSilent)}}, cluster.MaxWitnesses),
		Grants:  make([]wire.Contested, wire.MaxContested),
		Frames:  slices.Repeat([]wire.Frame{{Number: 2, Ops: make([]byte, wire.MaxOps)}}, 2),
	}
	if size := len(codec.Append(nil, body)); size > wire.MaxBody {
		t.Errorf("the body has %d bytes", size)
	}
}

const step = 100 * time.Millisecond

// shard has one session, with a lease of a second.
type shard struct {
	*Timers
	now    time.Duration
	silent wire.Silent
	waits  bool
}

func (s *shard) Leases(yield func(wire.Silent, time.Duration) bool) { yield(s.silent, time.Second) }
func (s *shard) Current(silent wire.Silent) bool                    { return silent == s.silent }
func (s *shard) Holds(wire.SessionID) bool                          { return !s.waits }

func start() *shard {
	s := &shard{Timers: New(0), now: time.Hour}
	s.renew()
	return s
}

func (s *shard) renew() {
	s.silent.Renewed++
	s.Grew(s.now, true, []ledger.Part{{Stamp: wire.Stamp{Session: s.silent.Session, Renewed: s.silent.Renewed}, Lease: time.Second}})
}

// grow logs n batches, each after a gap.
func (s *shard) grow(n int, gap time.Duration, settles bool) {
	for range n {
		s.now += gap
		s.Grew(s.now, settles, nil)
	}
}

// expiresAfter checks that the session lasts n-1 more settled steps, and not n.
func (s *shard) expiresAfter(t *testing.T, n int) {
	t.Helper()
	for i := 0; i <= n; i++ {
		if expired := s.Scan(s, s.now); slices.Contains(expired, s.silent) != (i == n) {
			t.Fatalf("after %d steps, %d sessions are silent", i, len(expired))
		}
		s.grow(1, step, true)
	}
}

func TestALeaseEndsOnlyAfterItsLengthAndTheDrift(t *testing.T) { start().expiresAfter(t, 11) }

func TestARenewalOrASignOfLifeStartsTheLeaseAfresh(t *testing.T) {
	s := start()
	s.grow(9, step, true)
	s.renew()
	s.grow(9, step, true)
	s.Alive(s.silent, 1, signed(10), s.now)
	s.grow(5, step, true)
	s.Alive(wire.Silent{Renewed: s.silent.Renewed - 1}, 1, signed(11), s.now) // of an older silence
	s.expiresAfter(t, 6)
}

func signed(number uint64) *wire.Frame {
	f := &wire.Frame{Number: number}
	f.Sign(sig.NewPrivateKey([32]byte{1}))
	return f
}

func TestOnlyANewFrameWithATrueSignatureIsASignOfLife(t *testing.T) {
	forged := signed(1 << 40)
	forged.Signature[0]++
	for link, later := range []*wire.Frame{signed(10), signed(10), signed(9), forged} {
		s := start()
		s.grow(9, step, true)
		s.Alive(s.silent, 0, signed(10), s.now)
		s.grow(5, step, true)
		s.Alive(s.silent, link, later, s.now)
		s.expiresAfter(t, 6)
	}
}

func TestAnOutageCountsAsOneStep(t *testing.T) {
	s := start()
	s.grow(1, 600*time.Millisecond, true)
	s.expiresAfter(t, 9)

	// A longer one adds no more than the time to rejoin, however long it is.
	for _, outage := range []time.Duration{601 * time.Millisecond, time.Hour} {
		s = start()
		s.grow(1, outage, true)
		s.expiresAfter(t, 21)
	}

	s = start()
	s.timers[s.silent.Session].lease = 5 * time.Second
	s.grow(1, time.Hour, true)
	s.expiresAfter(t, 50)
}

func TestASessionHasTimeToRejoinAfterOneOutageInEachSilence(t *testing.T) {
	s := start()
	for range 2 {
		s.grow(9, step, true)
		s.grow(1, time.Hour, true)
		s.grow(5, step, true)
		s.grow(1, time.Hour, true)
		s.expiresAfter(t, 14)
		s.renew()
	}
}

func TestUnsettledTimeCountsOnlyIfItsEpochSettlesIt(t *testing.T) {
	s := start()
	s.grow(20, step, false)
	s.expiresAfter(t, 1)

	s = start()
	s.grow(20, step, false)
	s.EndEpoch()
	s.expiresAfter(t, 11)
}

func TestASilenceThatAnUndoBringsBackIsTimedFromThen(t *testing.T) {
	s := start()
	s.renew()
	s.grow(9, step, true)
	s.Scan(s, s.now)
	s.silent.Renewed--
	s.Undone()
	s.expiresAfter(t, 11)
}

func TestAPeersCountIsAdoptedOnlyForTheSameSilenceAndBackToASignOfLife(t *testing.T) {
	for name, c := range map[string]struct {
		renewed uint64
		lasted  time.Duration
		alive   bool
		left    int
	}{
		"longer":            {renewed: 1, lasted: 8 * step, left: 3},
		"shorter":           {renewed: 1, lasted: step, left: 8},
		"of an earlier one": {lasted: time.Hour, left: 8},
		"after a sign":      {renewed: 1, lasted: time.Hour, alive: true, left: 11},
	} {
		t.Run(name, func(t *testing.T) {
			s := start()
			if s.grow(3, step, true); c.alive {
				s.Alive(s.silent, 0, signed(10), s.now)
				s.Alive(s.silent, 1, signed(10), s.now) // which has the first checked
			}
			s.Adopt([]wire.Silence{{Silent: wire.Silent{Renewed: c.renewed}, Lasted: c.lasted}}, s.now)
			s.expiresAfter(t, c.left)
		})
	}
}
