package main

import (
	"fmt"
	"math"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

// phase is a time of steady load, and what was measured in it.
type phase struct {
	length time.Duration
	rate   int // grants a second

	transfers, reads latencies
	took             time.Duration
	used             usage
}

// latencies counts times in buckets that grow by a hundredth.
type latencies [2400]atomic.Int32

func (l *latencies) add(d time.Duration) {
	l[min(int(100*math.Log1p(float64(d.Microseconds()))), len(l)-1)].Add(1)
}

// ms returns the time in which a share of the jobs ended.
func (l *latencies) ms(share float64) float64 {
	var total, below float64
	for i := range l {
		total += float64(l[i].Load())
	}
	i := 0
	for ; below < share*total; i++ {
		below += float64(l[i].Load())
	}
	return math.Expm1(float64(i)/100) / 1000
}

func (p *phase) record(j job) {
	if j.transfer {
		p.transfers.add(time.Since(j.due))
	} else if j.due.Nanosecond()%16 == 0 { // a sample, so that the workers do not fight over the counters
		p.reads.add(time.Since(j.due))
	}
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
	grants := float64(p.rate) * p.length.Seconds()
	return fmt.Sprintf("%6.0f/s: transfer p50 %.1f p90 %.1f p99 %.1f p99.9 %.0f, read p50 %.1f ms; a grant %.0f µs %.0f B %.1f objects; %d collections",
		grants/p.took.Seconds(), p.transfers.ms(0.5), p.transfers.ms(0.9), p.transfers.ms(0.99), p.transfers.ms(0.999), p.reads.ms(0.5),
		float64(p.used.processor.Microseconds())/grants, float64(p.used.bytes)/grants, float64(p.used.objects)/grants, p.used.collections)
}
