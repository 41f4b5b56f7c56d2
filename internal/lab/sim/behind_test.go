package sim_test

import (
	"testing"
	"time"
)

// An agent tells its workers this, and they hold their calls back by it.
func TestASessionIsBehindInAnOverloadAndNotInAnOutage(t *testing.T) {
	t.Parallel()
	const step = 10 * time.Millisecond
	s := newSurge(t, 1, 100_000)
	s.deadline = 5 * time.Second
	behind := func(jobs, steps int) (longest, last time.Duration) {
		for range steps {
			s.offer(jobs, step, 1)
			last = s.clients[0].Session(0).Behind()
			longest = max(longest, last)
		}
		return longest, last
	}
	if longest, _ := behind(5, 20); longest > step {
		t.Errorf("under a light load it is %v behind", longest)
	}
	for _, n := range s.Servers() {
		n.Pause()
		s.After(time.Second/2, n.Resume)
	}
	if longest, _ := behind(30, 45); longest > step {
		t.Errorf("in an outage it is %v behind", longest)
	}
	behind(0, 100)
	if _, last := behind(200, 100); last < 200*time.Millisecond {
		t.Errorf("in an overload it is %v behind", last)
	}
}
