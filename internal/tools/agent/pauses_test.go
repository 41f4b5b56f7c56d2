package agent

import (
	"testing"
	"time"
)

func TestACallThatIsReadJustAfterAPauseIsDatedFromBeforeIt(t *testing.T) {
	var p pauses
	for _, step := range [][2]int{
		{1, 1}, {3, 3},
		{100, 3}, {102, 3},
		{200, 3}, // a second pause, before the backlog was read
		{203, 3}, {206, 3}, {209, 3}, {211, 211},
		{300, 211},
	} {
		if got := p.earliest(time.Duration(step[0]) * time.Second); got != time.Duration(step[1])*time.Second {
			t.Errorf("a call that is read at %d s is dated %v, want %d s", step[0], got, step[1])
		}
	}
}
