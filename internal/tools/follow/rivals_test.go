package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// One clock that is behind gives the same log as two that are ahead, so the majority's word is not enough.
func TestAMomentIsRefusedIfAnyWitnessKeepsAnotherTime(t *testing.T) {
	const d = time.Second
	for _, off := range [][3]time.Duration{{d, d, 0}, {-d, -d, 0}, {0, d, d}, {0, -d, -d}, {0, 0, d}, {0, 0, -d}} {
		t.Run(fmt.Sprint(off), func(t *testing.T) {
			t.Parallel()
			l := newTimeline(t)
			l.settings, l.off = true, off
			l.begin()
			moment, want := l.run(2 * d)
			l.run(2 * d)
			if sides := l.sides(t, moment); len(sides) != 2 || !slices.Contains(sides, want) {
				t.Errorf("the cuts that are offered have %v writes, and the true one has %d", sides, want)
			}
		})
	}
}

// Each witness in turn is held up, and then sees batches a little late before it has caught up.
func TestRightClocksGiveTheCutAfterEveryWitnessWasHeldUp(t *testing.T) {
	l := newTimeline(t)
	l.settings = true
	before, x := l.run(2 * time.Second)
	for n := range l.off {
		for late := 180 * time.Millisecond; late > 0; late -= 110 * time.Millisecond {
			l.off[n], l.unset[n] = late, late
			l.run(tick)
			l.wait(2 * tick)
		}
		l.off[n], l.unset[n] = 0, 0
		l.run(time.Second)
	}
	after, y := l.run(time.Second)
	l.run(2 * time.Second)
	for moment, want := range map[time.Time]int{before: x, after: y} {
		if got, err := l.until(t, moment); err != nil || got != want {
			t.Errorf("the cut has %d writes, not %d (%v)", got, want, err)
		}
	}
}
