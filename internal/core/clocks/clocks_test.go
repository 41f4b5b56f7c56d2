package clocks

import (
	"testing"
	"time"
)

// The two fast clocks are most of those that are heard, but not most of the shard's five.
func TestAMinorityOfFastClocksMovesNoDate(t *testing.T) {
	var r Readings
	for n, wall := range []int64{9000, 9000, 1000} {
		r.Hear(n, wall, 0)
	}
	if date, _, ok := r.Middle(3, 0); !ok || date != 1000 {
		t.Errorf("the date is %d, and known: %v", date, ok)
	}
}

// Of three witnesses, one fell silent a day ago, and the other two disagree. Each time is how far a clock is from the true one.
func TestASilentWitnessSidesWithTheClockThatItAgreesWith(t *testing.T) {
	const start, day = int64(1000 * time.Hour), 24 * time.Hour
	for name, c := range map[string]struct{ silent, wrong, early, late time.Duration }{
		"against a slow clock":              {wrong: -time.Hour},
		"against a fast clock":              {wrong: time.Hour},
		"though it has drifted":             {silent: -10 * time.Minute, wrong: -time.Hour},
		"with both, if it cannot tell":      {wrong: time.Minute, late: time.Minute},
		"with neither, if both were mended": {silent: 5 * time.Hour, wrong: time.Hour, late: time.Hour},
	} {
		var r Readings
		now := start + int64(day)
		r.Hear(0, start+int64(c.silent), 0)
		r.Hear(1, now, day)
		r.Hear(2, now+int64(c.wrong), day)
		early, late, _ := r.Middle(2, day)
		if early != now+int64(c.early) || late != now+int64(c.late) {
			t.Errorf("%s: the time is off by %v to %v", name, time.Duration(early-now), time.Duration(late-now))
		}
	}
}
