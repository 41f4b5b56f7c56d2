package history

import (
	"testing"
	"time"
)

func TestThePercentileIsNormalOnceNewJobsAreQuickAgain(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	h := new(History)
	for at := Time(0); at < 10*s; at += ms {
		took := 40 * ms
		switch {
		case at >= 2*s && at < 3*s: // every worker waits
			continue
		case at >= 3*s && at < 4*s && at%(50*ms) == 0, at >= 9*s:
			took = 81 * ms
		case at >= 5*s && at < 6*s && at%(250*ms) == 0:
			took = s
		}
		h.Jobs = append(h.Jobs, Job{Sent: at, Answered: at + took})
	}
	l := LatenciesOf(h, Period{0, 10 * s}, func(*Job) bool { return true })
	for _, c := range []struct {
		Period
		p99, after time.Duration
		normal     bool
	}{
		{Period{0, 2 * s}, 40 * ms, 0, true},
		{Period{s, 2500 * ms}, 40 * ms, 3 * s, true},
		{Period{2 * s, 4500 * ms}, 81 * ms, 2 * s, true},
		{Period{4 * s, 8 * s}, 40 * ms, 0, true},
		{Period{8 * s, 10 * s}, 81 * ms, 2 * s, false},
	} {
		if after, normal := l.NormalAfter(c.Period); after != c.after || normal != c.normal || l.P99(c.Period) != c.p99 {
			t.Errorf("in %v the p99 is %v, and normal after %v: %v", c.Period, l.P99(c.Period), after, normal)
		}
	}
}
