package history

import (
	"slices"
	"time"
)

const (
	// latencyStep is how finely the time until the p99 is normal is measured.
	latencyStep = 250 * time.Millisecond
	// A p99 is normal up to twice that of the quicker steps. Up to this it always is, or a quiet machine's jitter would pass for a fault.
	alwaysNormal = 50 * time.Millisecond
)

// Latencies has how long jobs waited for their answers, by when they were sent.
type Latencies struct {
	from   Time
	steps  [][]time.Duration // each is sorted
	normal time.Duration
}

// LatenciesOf takes the jobs that were sent in a period, and for which counts is true.
func LatenciesOf(h *History, p Period, counts func(*Job) bool) *Latencies {
	l := &Latencies{from: p.From, steps: make([][]time.Duration, (p.To-p.From)/latencyStep)}
	for i := range h.Jobs {
		if j := &h.Jobs[i]; j.Sent >= p.From && l.step(j.Sent) < len(l.steps) && counts(j) {
			l.steps[l.step(j.Sent)] = append(l.steps[l.step(j.Sent)], j.Answered-j.Sent)
		}
	}
	var p99s []time.Duration
	for _, step := range l.steps {
		if slices.Sort(step); len(step) > 0 {
			p99s = append(p99s, quantile(step, 0.99))
		}
	}
	slices.Sort(p99s)
	l.normal = max(2*quantile(p99s, 0.25), alwaysNormal)
	return l
}

func quantile(sorted []time.Duration, q float64) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(q*float64(len(sorted)))]
}

func (l *Latencies) step(t Time) int { return min(int(max(t-l.from, 0)/latencyStep), len(l.steps)) }

// P99 is that of the jobs that were sent in a period, to within a step.
func (l *Latencies) P99(p Period) time.Duration {
	all := slices.Concat(l.steps[l.step(p.From):l.step(p.To)]...)
	slices.Sort(all)
	return quantile(all, 0.99)
}

// NormalAfter is how long after a period's start the p99 was normal, and stayed so for the rest of it. That may be after its end.
// It is false if the p99 was not normal again before the load ended.
func (l *Latencies) NormalAfter(p Period) (time.Duration, bool) {
	first, n := l.step(p.From), l.step(p.To)
	for n > first && l.isNormal(n-1) {
		n--
	}
	if n == first {
		return 0, true
	}
	for n < len(l.steps) && !l.isNormal(n) {
		n++
	}
	return l.from + Time(n)*latencyStep - p.From, n < len(l.steps)
}

// isNormal is false for a step in which nothing was sent, since every worker was then waiting.
func (l *Latencies) isNormal(n int) bool {
	return len(l.steps[n]) > 0 && quantile(l.steps[n], 0.99) <= l.normal
}
