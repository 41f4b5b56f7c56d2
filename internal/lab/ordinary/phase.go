package main

import (
	"cmp"
	"fmt"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// A collection disturbs the jobs that are under way within this time of its end.
const nearCollection = 50 * time.Millisecond

// phase is a time of steady load, and what was measured in it.
type phase struct {
	length time.Duration
	rate   int // grants a second

	begin     time.Time
	transfers []sample
	recorded  atomic.Int64
	took      time.Duration
	used      usage
}

// sample is one transfer, in microseconds. It is small, since a larger heap would make collections rarer.
type sample struct{ due, took uint32 }

func newPhase(length time.Duration, rate int) *phase {
	return &phase{length: length, rate: rate, transfers: make([]sample, 1000+int(float64(rate)*length.Seconds()*transferShare))}
}

func (p *phase) record(due time.Duration) {
	if i := p.recorded.Add(1) - 1; i < int64(len(p.transfers)) {
		p.transfers[i] = sample{uint32(due.Microseconds()), uint32((time.Since(p.begin) - due).Microseconds())}
	}
}

// ms returns the time in which a share of some transfers ended. Those are sorted by their times.
func ms(transfers []sample, share float64) float64 {
	if len(transfers) == 0 {
		return math.NaN()
	}
	return float64(transfers[int(share*float64(len(transfers)))].took) / 1000
}

// undisturbed returns the transfers that met no collection of this process.
func (p *phase) undisturbed(transfers []sample) []sample {
	var collections debug.GCStats
	debug.ReadGCStats(&collections)
	return slices.DeleteFunc(slices.Clone(transfers), func(s sample) bool {
		due, took := p.begin.Add(time.Duration(s.due)*time.Microsecond), time.Duration(s.took)*time.Microsecond
		return slices.ContainsFunc(collections.PauseEnd, func(end time.Time) bool {
			return end.Sub(due) > -nearCollection && end.Sub(due) < took+nearCollection
		})
	})
}

// slowestBySecond lists the longest time of a transfer for each second, in ms.
func (p *phase) slowestBySecond(transfers []sample) []uint32 {
	slowest := make([]uint32, (p.length+time.Second-1)/time.Second)
	for _, s := range transfers {
		slowest[s.due/1e6] = s.took / 1000
	}
	return slowest
}

// usage is what the process has spent so far.
type usage struct {
	processor                   time.Duration
	collections, bytes, objects uint64
}

func usageNow() usage {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it fails only on a bad argument
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/allocs:objects"}}
	metrics.Read(s)
	return usage{time.Duration(self.Utime.Nano() + self.Stime.Nano()), s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64()}
}

func (p *phase) measure(run func()) {
	began, before := time.Now(), usageNow()
	run()
	after := usageNow()
	p.took = time.Since(began)
	p.used = usage{after.processor - before.processor, after.collections - before.collections, after.bytes - before.bytes, after.objects - before.objects}
}

func (p *phase) String() string {
	all := p.transfers[:min(int(p.recorded.Load()), len(p.transfers))]
	slices.SortFunc(all, func(a, b sample) int { return cmp.Compare(a.took, b.took) })
	grants := float64(p.rate) * p.length.Seconds()
	return fmt.Sprintf("%.0f/s: p50 %.1f p90 %.1f p99 %.1f p99.9 %.0f ms; p99 %.1f away from %d collections; slowest %v; a grant %.0f µs %.0f B %.1f objects",
		grants/p.took.Seconds(), ms(all, 0.5), ms(all, 0.9), ms(all, 0.99), ms(all, 0.999), ms(p.undisturbed(all), 0.99), p.used.collections, p.slowestBySecond(all),
		float64(p.used.processor.Microseconds())/grants, float64(p.used.bytes)/grants, float64(p.used.objects)/grants)
}
