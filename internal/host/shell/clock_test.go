package shell

import (
	"testing"
	"time"
)

func TestATurnReadsTheLeaseClockOnceAndMissesNoEarlierSuspend(t *testing.T) {
	var c turnClock
	exact, cheap, readings := time.Hour, time.Second, 0
	expect := func(what string, want time.Duration, wantReadings int) {
		t.Helper()
		got := c.now(func() time.Duration { readings++; return exact }, func() time.Duration { return cheap })
		if got != want || readings != wantReadings {
			t.Errorf("%s: %v after %d readings, want %v after %d", what, got, readings, want, wantReadings)
		}
	}
	expect("at first", exact, 1)

	// A time daemon has Go's clock run a tenth fast.
	exact, cheap = exact+100*time.Microsecond, cheap+110*time.Microsecond
	ahead := exact + 10*time.Microsecond
	expect("later in the turn", ahead, 1)
	c.beginTurn()
	expect("in a turn that follows at once", ahead, 2)

	exact += time.Minute
	c.beginTurn()
	expect("after a suspend", exact, 3)

	exact, cheap = exact+time.Second, cheap+1100*time.Millisecond
	expect("in a long turn", exact, 4)
}
