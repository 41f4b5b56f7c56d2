package main

import (
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/lockledger/lockledger/internal/base/trace"
)

func (r *run) trial(p phase) {
	if p.to-p.from < 2e9 {
		return
	}
	all := r.transfers(p)
	byWindow := map[int64][]int64{}
	for _, t := range all {
		if t.due%trace.Window > 3e7 && t.due%trace.Window < trace.Window-1e7 {
			byWindow[t.due/trace.Window] = append(byWindow[t.due/trace.Window], t.took)
		}
	}
	q := func(f float64) float64 { return float64(all[int(f*float64(len(all)))].took) / 1e6 }
	fmt.Printf("#%d st%.1f %.1f/%.1f/%.0f\n", p.rate/1000, r.witnesses[0].rates(p, trace.Stolen)[0]/1e9, q(.5), q(.99), q(.999))
	// Medians of the stages, along the deciding witness.
	stages := func(keep func(int64) bool) (m []float64) {
		var rows [][]int64
		for i, b := range r.batches {
			if w := b.decider(); w != nil && p.has(b.cut) && keep(b.cut) && b.cut%trace.Window > 3e7 && len(b.frames) > 0 && r.batches[i-1] != nil {
				row := []int64{b.cut + int64(quantile(b.frames, .5)), int64(quantile(b.left[trace.Proposal], .5)), w[proposed], w[checked], w[echoed], b.sent, int64(quantile(b.left[trace.Header], .5)), w[headed], w[began], w[replayed], w[writing], w[synced], w[signed], w[voted],
					int64(quantile(b.votes, .5)), b.certified, int64(quantile(b.left[trace.Delivery], 0)), int64(quantile(b.left[trace.Delivery], .5)), int64(quantile(b.deliveries, .5)), b.cut + b.cut - r.batches[i-1].cut}
				if rows == nil {
					rows = make([][]int64, len(row))
				}
				for i, t := range row {
					rows[i] = append(rows[i], t-b.cut)
				}
			}
		}
		for _, row := range rows {
			m = append(m, quantile(row, .5)/1e4)
		}
		return m
	}
	fmt.Printf("%.0f\n", stages(func(int64) bool { return true }))
	if os.Getenv("FORCEGC") != "" {
		var near, far [4][]int64
		for _, t := range all {
			l, at := trace.LeversAt(t.due), t.due%trace.Window-trace.Window/2
			if n := l>>5&1 + l>>8&1*2; at > -8e6 && at < 12e6 {
				near[n] = append(near[n], t.took)
			} else if at > -8e7 && at < -2e7 {
				far[n] = append(far[n], t.took)
			}
		}
		for n := range near {
			fmt.Println("threads", n+3, "far", ms(quantile(far[n], .5)), ms(quantile(far[n], .9)), "near", ms(quantile(near[n], .5)), ms(quantile(near[n], .9)))
		}
		return
	}
	cpu := func(w int64) (c float64) {
		for _, process := range r.processes {
			u := process.rates(phase{from: w * trace.Window, to: (w + 1) * trace.Window}, trace.Used)
			c += u[trace.User] + u[trace.System]
		}
		return c
	}
	for v := range trace.Variants {
		var took, p99s []int64
		var busy, windows, frames, batches, handOffs float64
		for w, t := range byWindow {
			if trace.VariantAt(w*trace.Window) == v {
				took, p99s, busy, windows = append(took, t...), append(p99s, int64(quantile(t, .99))), busy+cpu(w), windows+1
			}
		}
		is := func(t int64) bool { return trace.VariantAt(t) == v }
		for _, b := range r.batches {
			if p.has(b.cut) && is(b.cut) {
				frames, batches = frames+float64(len(b.frames)), batches+1
			}
		}
		for _, process := range r.processes {
			for _, e := range process.in(p, trace.HandedOff) {
				if is(e.At) {
					handOffs++
				}
			}
		}
		var span float64
		for t := p.from; t < p.to; t += 1e6 {
			if is(t) {
				span += 1e-3
			}
		}
		if s := stages(is); len(s) > 0 {
			fmt.Printf("v%d %.1f/%.1f/%.1f c%.1f b%.0f f%.0f h%.0f %.0f\n", v, quantile(took, .5)/1e6, quantile(took, .9)/1e6, quantile(p99s, .5)/1e6, busy/windows/1e9, batches/span, frames/batches, handOffs/span, []float64{s[0], s[10], s[11], s[15], s[18], s[19]})
		}
	}
	figures := map[int64][3]float64{}
	for w, took := range byWindow {
		figures[w] = [3]float64{quantile(took, .5), quantile(took, .98), cpu(w)}
	}
	var levers []int
	for n := range 16 {
		if (trace.LeversAt(0)^trace.LeversAt(trace.Window))>>n&1 == 1 {
			levers = append(levers, n)
		}
	}
	if len(levers) == 1 {
		var took, writes [2][]int64
		var saved [2]float64
		on := func(t int64) int { return trace.LeversAt(t) >> levers[0] & 1 }
		for w, t := range byWindow {
			took[on(w*trace.Window)] = append(took[on(w*trace.Window)], t...)
		}
		for _, e := range r.witnesses[0].in(p, trace.Wrote) {
			writes[on(e.At)] = append(writes[on(e.At)], e.At-e.Values[1])
		}
		for _, process := range r.processes {
			for _, e := range process.in(p, trace.Saved) {
				saved[on(e.At)] += float64(e.Values[0]) * 2e3 / float64(p.to-p.from)
			}
		}
		for i := range took {
			fmt.Println(i, ms(quantile(took[i], .5)), ms(quantile(took[i], .99)), "write", ms(mean(writes[i])), "MB", int(saved[i]))
		}
	}
	// Each pair of windows gives a difference, which is fitted with the largest ones cut short.
	var effects [16][3]float64
	var errs [3]float64
	for k := range 3 {
		var diffs []float64
		var bits []int
		for w, f := range figures {
			if g, ok := figures[w+1]; ok && w%2 == 0 && f[k] > 0 && g[k] > 0 {
				diffs, bits = append(diffs, max(-.4, min(.4, math.Log(f[k]/g[k])))), append(bits, trace.LeversAt(w*trace.Window))
			}
		}
		for range 20 {
			for _, n := range levers {
				var mean float64
				for i, d := range diffs {
					mean += d * float64(bits[i]>>n&1*2-1) / float64(len(diffs))
				}
				effects[n][k] += mean
				for i := range diffs {
					diffs[i] -= mean * float64(bits[i]>>n&1*2-1)
				}
			}
		}
		for _, d := range diffs {
			errs[k] += d * d / float64(len(diffs)*max(1, len(diffs)-len(levers)))
		}
	}
	fmt.Printf("se %.0f %.0f %.0f\n", 100*math.Sqrt(errs[0]), 100*math.Sqrt(errs[1]), 100*math.Sqrt(errs[2]))
	for _, n := range levers {
		on, off := stages(func(t int64) bool { return trace.LeversAt(t)>>n&1 == 1 }), stages(func(t int64) bool { return trace.LeversAt(t)>>n&1 == 0 })
		var d []float64
		for _, i := range []int{0, 2, 7, 8, 10, 11, 15, 18} {
			if len(on) > i && len(off) > i {
				d = append(d, float64(int(math.Round(on[i]-off[i]))))
			}
		}
		fmt.Printf("%d: %+.1f %+.0f %+.0f %.0f\n", n, 100*effects[n][0], 100*effects[n][1], 100*effects[n][2], d)
	}
	r.without(p)
}

// without prints the p99 of the transfers that were due at no time near some kind of event, and what share those are.
func (r *run) without(p phase) {
	all := r.transfers(p)
	show := func(name string, kind trace.Kind, before, after int64, roles ...string) {
		near := map[int64]bool{}
		for _, process := range r.processes {
			for _, e := range process.events {
				at := e.At
				if kind == trace.Collected {
					at = e.Values[0]
				}
				for t := at - before; e.Kind == kind && slices.Contains(roles, process.role) && t < at+after; t += 1e6 {
					near[t/1e6] = true
				}
			}
		}
		var took [2][]int64
		for _, t := range all {
			if near[t.due/1e6] {
				took[1] = append(took[1], t.took)
			} else {
				took[0] = append(took[0], t.took)
			}
		}
		fmt.Printf("%s %d%% %s/%s near %s/%s|", name, 100*len(took[1])/max(1, len(all)), ms(quantile(took[0], .5)), ms(quantile(took[0], .99)), ms(quantile(took[1], .5)), ms(quantile(took[1], .99)))
	}
	show("Lgc", trace.Collected, 25e6, 10e6, "leader")
	show("Wgc", trace.Collected, 25e6, 10e6, "witness")
	show("Cgc", trace.Collected, 100e6, 20e6, "load")
	show("gc", trace.Collected, 40e6, 10e6, "leader", "witness", "load")
	show("save", trace.Saved, 15e6, 5e6, "leader", "witness", "other")
	fmt.Println()
}
