package main

import (
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/trace"
)

// rates returns how fast the counts in a kind of event have grown in a phase, for each second.
func (process *process) rates(p phase, kind trace.Kind) (rates [len(trace.Event{}.Values)]float64) {
	samples := process.in(p, kind)
	if len(samples) < 2 {
		return rates
	}
	first, last := samples[0], samples[len(samples)-1]
	for i := range rates {
		rates[i] = float64(last.Values[i]-first.Values[i]) * 1e9 / float64(last.At-first.At)
	}
	return rates
}

func (process *process) in(p phase, kind trace.Kind) (events []trace.Event) {
	for _, e := range process.events {
		if e.Kind == kind && p.has(e.At) {
			events = append(events, e)
		}
	}
	return events
}

// usageOf says how many threads of each role were doing what, on average.
func (r *run) usageOf(p phase) table {
	t := table{{"cores", "computing", "sending", "receiving", "rest of the kernel", "waiting for a processor", "thousand sends a second", "thousand sleeps", "collections"}}
	for _, role := range []string{"load", "leader", "witness", "other"} {
		var u [len(trace.Event{}.Values)]float64
		for _, process := range r.processes {
			for i, rate := range process.rates(p, trace.Used) {
				if process.role == role {
					u[i] += rate
				}
			}
		}
		row := []string{role}
		for _, busy := range []float64{u[trace.User], u[trace.Sending], u[trace.Receiving], u[trace.System] - u[trace.Sending] - u[trace.Receiving], u[trace.Runnable]} {
			row = append(row, fmt.Sprintf("%.1f", busy/1e9))
		}
		t = append(t, append(row, fmt.Sprintf("%.0f", u[trace.Sends]/1e3), fmt.Sprintf("%.0f", u[trace.Switches]/1e3), fmt.Sprintf("%.1f", u[trace.Collections])))
	}
	return t
}

// witnessesOf says how each witness's disk has fared, and how often the witness was last.
func (r *run) witnessesOf(p phase) table {
	t, span := table{{"", "last to sign", "writes a second", "time in a write", "ms a write", "p99", "MB a second of checkpoints"}}, float64(p.to-p.from)
	last, batches := make([]float64, len(r.witnesses)), 0.0
	for _, b := range r.batches {
		if p.has(b.cut) {
			latest := 0
			for n, w := range b.witnesses {
				if uint64(w[signed]-1) > uint64(b.witnesses[latest][signed]-1) { // zero is never
					latest = n
				}
			}
			last[latest]++
			batches++
		}
	}
	for n, w := range r.witnesses {
		var writes []int64
		var saved float64
		for _, e := range w.in(p, trace.Wrote) {
			writes = append(writes, e.At-e.Values[1])
		}
		for _, e := range w.in(p, trace.Saved) {
			saved += float64(e.Values[0])
		}
		count := float64(len(writes))
		t = append(t, []string{
			w.name, fmt.Sprintf("%.0f%%", 100*last[n]/batches), fmt.Sprintf("%.0f", count*1e9/span), fmt.Sprintf("%.0f%%", 100*mean(writes)*count/span),
			ms(mean(writes)), ms(quantile(writes, .99)), fmt.Sprintf("%.0f", saved*1e3/span),
		})
	}
	return t
}

// stallsOf lists the longest times in which a process did not run, or waited for the disk.
func (r *run) stallsOf(p phase) table {
	type stall struct {
		what        string
		began, took int64
	}
	var all []stall
	for _, process := range r.processes {
		for _, e := range process.in(p, trace.Paused) {
			all = append(all, stall{process.name + ": pause", e.Values[0], e.At - e.Values[0]})
		}
		for _, e := range process.in(p, trace.SlowDisk) {
			call := map[trace.DiskCall]string{trace.Write: "write", trace.Sync: "sync", trace.Flush: "flush", trace.Names: "file"}[trace.DiskCall(e.Values[0])]
			all = append(all, stall{process.name + ": " + call, e.Values[1], e.At - e.Values[1]})
		}
	}
	slices.SortFunc(all, func(a, b stall) int { return int(b.took - a.took) })
	t := table{{"", fmt.Sprintf("longest of %d stalls", len(all)), "at second", "ms"}}
	for i, s := range all[:min(len(all), 6)] {
		t = append(t, []string{fmt.Sprint(i + 1), s.what, fmt.Sprintf("%.2f", float64(s.began-p.from)/1e9), ms(float64(s.took))})
	}
	return t
}
