package ledger

import (
	"math"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// clock is what the log's age is measured against. Under rules 1 both of its times are log time.
type clock struct {
	reading int64  // the witnesses' time of day; unlike log time, it follows them back
	batch   uint64 // that last set it to a certificate's time
	lent    int64  // what goPast has added to it since, which no majority has shown
	owed    int64  // the next steps count only beyond this, so that clocks which go to and fro age nothing
	past    int64  // the latest time of the other signers since one has been far behind the reading, or zero
	steady  int64  // runs with the age, from the log time at which rules 2 began
}

func (k *clock) code(c *codec.Coder) {
	codec.U64(c, &k.reading)
	codec.U64(c, &k.batch)
	codec.U64(c, &k.lent)
	codec.U64(c, &k.owed)
	codec.U64(c, &k.past)
	codec.U64(c, &k.steady)
}

// tick moves the log's times on to a certificate.
//
// An old certificate must not pass for clocks that were set back, or a leader could age the log by going to and fro.
// So its batch must come after the reading, and all its signers be behind that. One of them has signed both times.
// That does not hold for what was lent: clocks that merely differ could have it taken back and counted again.
func (l *Ledger) tick(s *wire.Settlement) {
	k, now := &l.clock, s.Certificate.Time()
	latest := s.Certificate.Latest()
	step := ageStep(k.reading, now)
	switch {
	case now > k.reading:
		k.set(now, uint64(l.work.index))
	case l.rules < 2, s.Position.Index < k.batch:
	case latest < k.reading-k.lent:
		k.owed = min(k.owed+k.reading-latest, maxAgeStep)
		k.set(latest, uint64(l.work.index))
	case latest >= k.reading && now < k.reading-maxAgeStep:
		step = k.goPast(s.Certificate.Signers)
		k.reading, k.lent = k.reading+step, k.lent+step
	}
	step, k.owed = max(step-k.owed, 0), max(k.owed-step, 0)
	l.time, l.age, k.steady = max(l.time, now), l.age+step, k.steady+step
	if l.rules < 2 {
		*k = clock{reading: l.time, steady: l.time}
	} else if l.file.Hasty {
		k.steady = l.time
	}
	l.uptime.advance(now)
	l.date(s.Position.Index)
}

func (k *clock) set(reading int64, batch uint64) {
	k.reading, k.batch, k.lent, k.past = reading, batch, 0, 0
}

func ageStep(from, to int64) int64 { return min(max(to-from, 0), maxAgeStep) }

// goPast returns the time that has passed by the earliest signer that is not far behind, since one slow clock may
// be in every certificate. That signer may be the one that is wrong, so only its steps count, and not its time of day.
func (k *clock) goPast(signers []wire.Countersignature) (step int64) {
	now := int64(math.MaxInt64)
	for _, s := range signers {
		if s.Seen >= k.reading-maxAgeStep {
			now = min(now, s.Seen)
		}
	}
	if k.past != 0 {
		step = ageStep(k.past, now)
	}
	k.past = max(k.past, now)
	return step
}
