package drill

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill/load"
)

func TestVerdict(t *testing.T) {
	phase := func(s Service) []Phase {
		return []Phase{{Name: "refill", Service: s, TargetGapMs: 50, TargetSeconds: 30}}
	}
	for name, c := range map[string]struct {
		report Report
		held   bool
		ending string
	}{
		"on target":          {Report{Phases: phase(Service{Seconds: 30, LongestGapMs: 50})}, true, "passed"},
		"no target":          {Report{Service: Service{LostLocks: 1}, Phases: []Phase{{Service: Service{Seconds: 99, LongestGapMs: 999}}}}, true, "passed"},
		"a long gap":         {Report{Phases: phase(Service{LongestGapMs: 51})}, true, "MISSED 1"},
		"slow, and a loss":   {Report{lossless: true, Service: Service{LostLocks: 1}, Phases: phase(Service{Seconds: 31})}, false, "2 targets missed"},
		"a failed call":      {Report{lossless: true, Service: Service{FailedCalls: 1, LongestGapMs: 2500}}, false, "1 targets missed"},
		"a loss in a stall":  {Report{lossless: true, Service: Service{LostLocks: 1}, Phases: phase(Service{LongestGapMs: 2501})}, false, "2 targets missed"},
		"a loss on target":   {Report{lossless: true, Service: Service{LostLocks: 1}, Phases: []Phase{{Service: Service{LongestGapMs: 3500}, TargetGapMs: 3500}}}, false, "1 targets missed"},
		"a mild overload":    {Report{lossless: true, Overload: &Overload{1000, 3, 0.7, 2}, Service: Service{FailedCalls: 1}}, true, "passed"},
		"a slow overload":    {Report{Overload: &Overload{1000, 2, 0.6, 2.5}}, true, "MISSED 3"},
		"a costly overload":  {Report{lossless: true, Overload: &Overload{1000, 3, 1, 0}, Complaints: 1, Service: Service{LostLocks: 1}}, false, "2 targets missed"},
		"an accused leader":  {Report{Overload: &Overload{1000, 3, 1, 0}, Complaints: 1}, false, "1 targets missed"},
		"a displaced waiter": {Report{DisplacedWaiters: 1}, false, "FAILED: 1 violations"},
		"a violation":        {Report{Violations: 1}, false, "FAILED: 1 violations"},
		"a problem":          {Report{Problems: []string{"stuck"}}, false, "FAILED: 0 violations, 1 problems"},
	} {
		var out strings.Builder
		c.report.judge()
		c.report.Print(&out)
		lines := strings.Split(strings.TrimSpace(out.String()), "\n")
		if c.report.Held != c.held || !strings.Contains(lines[len(lines)-1], c.ending) {
			t.Errorf("%s: held is %v, and it prints\n%s", name, c.report.Held, &out)
		}
	}
}

func TestOverloadGoesByItsWorstWindowAndItsLastBadTick(t *testing.T) {
	good, bad := load.Tally{Due: 1536, Started: 1536, Succeeded: 512}, load.Tally{Due: 1536, Started: 1536}
	surge := []load.Tally{good, good, good, good, good, bad, bad, good}
	normal := load.Tally{Due: 100, Succeeded: 99}
	calm := []load.Tally{bad, normal, {Due: 100, Succeeded: 98}, normal}
	if got, want := *measureOverload(1024, surge, calm), (Overload{1024, 3, 0.5, 1.5}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestEvidenceAfterTwoSecondsIsAProblem(t *testing.T) {
	for took, late := range map[time.Duration]bool{2 * time.Second: false, 2001 * time.Millisecond: true} {
		trial := trial{run: newRun(t.Context(), Config{Progress: io.Discard}), caught: &Caught{}}
		if trial.detected(took); trial.failed() != late {
			t.Errorf("evidence after %v gave the problems %q", took, trial.problems)
		}
	}
}
