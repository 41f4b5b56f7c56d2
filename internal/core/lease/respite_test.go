package lease

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A holder pleads for up to an hour while the log grows, on a clock that differs by up to 1%.
// Its pleas come at once, late, twice or never, and the witness may restart.
func TestNoRespiteEndsBeforeItsHolderStopsCountingIt(t *testing.T) {
	const lease = time.Second
	type arrival struct {
		wire.Plea
		at, counted time.Duration // the holder relies on its answer until the latter
		prompt      bool
	}
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
		rate := []float64{0.99, 1, 1.01}[seed%3]
		s := start()
		renewed := s.now
		onWitness := func(since time.Duration) time.Duration { return renewed + time.Duration(float64(since)*rate) }
		batch := func() uint64 { return uint64(s.now / step) }

		var arrivals []arrival
		for since, end := lease, lease+upTo(time.Hour); since <= end; since += 1 + upTo(lease) {
			plea := wire.Plea{Respite: wire.Respite{Session: s.silent.Session, Asked: time.Minute + since}, Batch: batch(), Since: since}
			for range r.IntN(3) {
				delay := max(0, upTo(4*lease)-2*lease)
				arrivals = append(arrivals, arrival{plea, onWitness(since) + delay, onWitness(since + wire.RespiteFor(lease)), delay == 0})
			}
		}
		slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })

		s.Settled(batch(), s.now)
		for _, a := range arrivals {
			if s.now = a.at; r.IntN(5000) == 0 {
				s.Timers = New(s.now)
				s.Inherit(time.Hour) // so that only its own word covers the session
			}
			s.Settled(batch(), s.now)
			s.Scan(s, s.now)
			switch given := s.Respite(&a.Plea, lease, s.now); {
			case given && !s.respites.cover(s.timers[a.Session], a.counted-time.Microsecond):
				t.Fatalf("seed %d: a respite ends early, %v after the last renewal", seed, a.Since)
			case !given && a.prompt:
				t.Fatalf("seed %d: a prompt plea is refused, %v after the last renewal", seed, a.Since)
			}
		}
	}
}
