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
