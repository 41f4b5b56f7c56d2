package ledger

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// clock is what the log's age is measured against. Under rules 1 its times are log time.
type clock struct {
	shown   int64  // the time of day that a majority has last shown; unlike log time, it follows them back
	batch   uint64 // that last moved it
	past    int64  // the latest time of the other signers since one has been far behind it, or zero
	beyond  int64  // the time that has passed since then, by those
	reading int64  // the furthest that shown and beyond have reached together
	owed    int64  // the next steps count only beyond this, so that clocks which go to and fro age nothing
	steady  int64  // runs with the age, from the log time at which rules 2 began
}

func (k *clock) code(c *codec.Coder) {
	codec.U64(c, &k.shown)
	codec.U64(c, &k.batch)
	codec.U64(c, &k.past)
	codec.U64(c, &k.beyond)
	codec.U64(c, &k.reading)
	codec.U64(c, &k.owed)
	codec.U64(c, &k.steady)
}

// clockAt is the clock of a log under rules 1.
func clockAt(time int64) clock { return clock{shown: time, reading: time, steady: time} }

// tick moves the log's times on to a certificate.
//
// An old certificate must not pass for clocks that were set back, or a leader could age the log by going to and fro.
// So its batch must come after the time that was shown, and all its signers be behind that. One of them has signed both times.
//
// What a minority's clocks add is counted afresh whenever the majority's move on, so their errors do not add up.
func (l *Ledger) tick(s *wire.Settlement) {
	k, now := &l.clock, s.Certificate.Time()
	latest, before := s.Certificate.Latest(), k.today()
	switch {
	case now > k.shown:
		k.show(now, uint64(l.work.index))
	case !l.has(wire.SteadyClock), s.Position.Index < k.batch:
	case latest < k.shown:
		k.owed, k.reading = min(k.owed+k.reading-latest, maxAgeStep), latest
		k.show(latest, uint64(l.work.index))
	default:
		k.goPast(s.Certificate.Signers, now, latest)
	}
	step := ageStep(k.reading, k.shown+k.beyond)
	k.reading = max(k.reading, k.shown+k.beyond)
	step, k.owed = max(step-k.owed, 0), max(k.owed-step, 0)
	l.time, l.age, k.steady = max(l.time, now), l.age+step, k.steady+step
	if !l.has(wire.SteadyClock) {
		*k = clockAt(l.time)
	} else if l.file.Hasty {
		k.steady = l.time
	}
	l.uptime.advance(now)
	l.noteLeap(before)
	l.advancePeriod()
	l.mark(s)
	l.markDeletions(s)
}

// today is the time of day that the log has reached. No minority of the clocks can make it jump.
func (k *clock) today() int64 { return k.shown + k.beyond }

func (k *clock) show(time int64, batch uint64) {
	k.shown, k.batch, k.past, k.beyond = time, batch, 0, 0
}

func ageStep(from, to int64) int64 { return min(max(to-from, 0), maxAgeStep) }

// goPast counts the time that has passed by the earliest signer that is not far behind, since one slow clock may
// be in every certificate. That signer may be the one that is wrong, so only its steps count, and not its time of day.
func (k *clock) goPast(signers []wire.Countersignature, earliest, latest int64) {
	at, now := k.shown+k.beyond, latest
	if latest < at || earliest >= at-maxAgeStep {
		return
	}
	for _, s := range signers {
		if s.Seen >= at-maxAgeStep {
			now = min(now, s.Seen)
		}
	}
	if k.past != 0 {
		k.beyond += ageStep(k.past, now)
	}
	k.past = max(k.past, now)
}
