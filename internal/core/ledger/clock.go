package ledger

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// clock is what the log's age is measured against. Under rules 1 both of its times are log time.
type clock struct {
	reading int64  // the witnesses' time of day; unlike log time, it follows them back
	batch   uint64 // that last moved it
	owed    int64  // the next steps count only beyond this, so that clocks which go to and fro age nothing
	steady  int64  // runs with the age, from the log time at which rules 2 began
}

func (k *clock) code(c *codec.Coder) {
	codec.U64(c, &k.reading)
	codec.U64(c, &k.batch)
	codec.U64(c, &k.owed)
	codec.U64(c, &k.steady)
}

// tick moves the log's times on to a certificate.
//
// An old certificate must not pass for clocks that were set back, or a leader could age the log by going to and fro.
// So its batch must come after the reading, and all its signers be behind that. One of them has signed both times.
func (l *Ledger) tick(s *wire.Settlement) {
	k, now := &l.clock, s.Certificate.Time()
	latest := slices.MaxFunc(s.Certificate.Signers, func(a, b wire.Countersignature) int { return cmp.Compare(a.Seen, b.Seen) }).Seen
	step := min(max(now-k.reading, 0), maxAgeStep)
	step, k.owed = max(step-k.owed, 0), max(k.owed-step, 0)
	switch {
	case now > k.reading:
		k.reading, k.batch = now, uint64(l.work.index)
	case l.rules >= 2 && latest < k.reading && s.Position.Index >= k.batch:
		k.owed = min(k.owed+k.reading-latest, maxAgeStep)
		k.reading, k.batch = latest, uint64(l.work.index)
	}
	l.time, l.age, k.steady = max(l.time, now), l.age+step, k.steady+step
	if l.rules < 2 {
		*k = clock{reading: l.time, steady: l.time}
	} else if l.file.Hasty {
		k.steady = l.time
	}
	l.uptime.advance(now)
	l.date(s.Position.Index)
}
