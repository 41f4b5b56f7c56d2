package agent

import (
	"testing"
	"time"
)

func TestACallThatIsReadJustAfterAPauseIsDatedFromBeforeIt(t *testing.T) {
	const s = time.Second
	// The agent stands still and then runs, and a call is read after each such step.
	type step struct{ still, runs, dated time.Duration }
	for name, steps := range map[string][]step{
		"no pause":                    {{0, 2 * s, 3 * s}, {3 * s, 0, 6 * s}},
		"one":                         {{99 * s, 0, s}, {0, 9 * s, s}, {0, s, 110 * s}, {90 * s, 0, 110 * s}},
		"two before the backlog ends": {{99 * s, 2 * s, s}, {98 * s, 7 * s, s}, {0, s, 102 * s}, {0, s, 102 * s}, {0, s, 210 * s}},
		"one, then short ones":        {{99 * s, 0, s}, {3 * s, 0, s}, {3 * s, 0, s}, {3 * s, 0, s}, {3 * s, 0, s}, {0, 8 * s, 120 * s}},
		"many, with time to catch up": {{4 * s, 6 * s, s}, {4 * s, 6 * s, 11 * s}, {4 * s, 6 * s, 21 * s}, {4 * s, 6 * s, 31 * s}},
	} {
		var p pauses
		now := p.earliest(s)
		for _, step := range steps {
			now += step.still
			for end := now + step.runs; now < end; now += noteEvery {
				p.earliest(now)
			}
			if got := p.earliest(now); got != step.dated {
				t.Errorf("%s: a call that is read at %v is dated %v, want %v", name, now, got, step.dated)
			}
		}
	}
}
