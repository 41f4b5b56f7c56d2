package history

import "testing"

func TestARefusalIsAFailureIfALaterCallWasGrantedInItsTime(t *testing.T) {
	for name, c := range map[string]struct {
		other  Job
		failed int
	}{
		"a later call in time":      {Job{Sent: 11, Answered: 18}, 1},
		"a later call too late":     {Job{Sent: 11, Answered: 19}, 0},
		"an earlier call":           {Job{Sent: 9, Answered: 12}, 0},
		"another client's call":     {Job{Sent: 11, Answered: 12, Client: 1}, 0},
		"a write, which goes first": {Job{Sent: 11, Answered: 12, Locks: []Lock{{Exclusive: true}}}, 0},
	} {
		c.other.Answer = Granted
		withNoDeadline := Job{Sent: 10, Answered: 11}
		h := &History{Jobs: []Job{{Sent: 10, Answered: 11, Due: 18}, c.other, withNoDeadline}}
		h.ExcuseHopelessCalls()
		if got := Measure(h, Period{0, 100}, func(*Job) bool { return false }).FailedCalls; got != c.failed+1 {
			t.Errorf("beside %s, %d calls have failed", name, got)
		}
	}
}
