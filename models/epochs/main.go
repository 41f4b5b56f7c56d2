// Command epochs checks the epoch rules by breadth-first search or by seeded random walks.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var (
	workers        = flag.Int("j", 4, "threads")
	logSize        = flag.Int("table", 27, "log2 of the slots in the visited set")
	limit          = flag.Duration("t", time.Hour, "time limit")
	walks          = flag.Int("walks", 0, "random walks instead of a search")
	seed           = flag.Uint64("seed", 1, "seed of the walks")
	live           = flag.Bool("live", false, "check L in every state")
	s2             = flag.Bool("s2", false, "with -off, look for S2 as well as S1")
	viewChangeOnly = flag.Bool("viewchangeonly", false, "no headers in the last epoch: the lemmas judge its view changes")
	noAll          = flag.Bool("noall", false, "no all-witness path, and any number of lost disks")
	marker         = flag.Bool("marker", false, "check the marker's confirmation instead (marker.go)")
	fault          = flag.String("off", "", "safeguard to remove")
)

func main() {
	flag.IntVar(&n, "n", 3, "witnesses")
	flag.IntVar(&maxEpoch, "epochs", 3, "highest epoch; the first is 1")
	flag.IntVar(&maxHeaders, "headers", 3, "headers after the first")
	flag.IntVar(&maxRestarts, "restarts", 1, "restarts; all at once counts as one")
	flag.BoolVar(&query, "query", false, "recover by f+1 answers and m")
	flag.Parse()
	f = n / 2
	if *marker {
		checkMarker(*fault)
		return
	}
	if n > capN || maxEpoch > capEpoch-2 || maxHeaders > capHeader-3 || maxRestarts > 15 {
		log.Fatal("bounds too large")
	}
	faulty = *fault != ""
	if faulty {
		p := map[string]*bool{
			"noecho": &off.noecho, "perindex": &off.perindex, "lazypromise": &off.lazypromise,
			"latesign": &off.latesign, "earlysign": &off.earlysign, "mixed": &off.mixed, "nosync": &off.nosync,
			"longest": &off.longest, "restamp": &off.restamp, "undoany": &off.undoany, "trustdisk": &off.trustdisk,
			"nofresh": &off.nofresh, "onefresh": &off.onefresh, "earlygood": &off.earlygood, "recsign": &off.recsign,
			"freeprevote": &off.freeprevote, "countmarked": &off.countmarked, "noroll": &off.noroll,
			"moreloss": &off.moreloss, "nomute": &off.nomute, "stopbelow": &off.stopbelow, "markergood": &off.markergood, "changetwice": &off.changetwice,
			"freefield": &off.freefield, "dropbare": &off.dropbare, "keepbare": &off.keepbare,
			"plainall": &off.plainall, "nojump": &off.nojump, "openedprevote": &off.openedprevote,
		}[*fault]
		if p == nil {
			log.Fatal("unknown safeguard")
		}
		*p = true
	}
	fmt.Printf("== n=%d epochs=%d headers=%d restarts=%d viewchangeonly=%v noall=%v query=%v live=%v off=%q\n", n, maxEpoch, maxHeaders, maxRestarts, *viewChangeOnly, *noAll, query, *live, *fault)
	if *walks > 0 {
		walk()
	} else {
		search()
	}
}

func check(s *state) string {
	if why := s.broken(*s2); why != "" || !*live {
		return why
	}
	return s.stuck()
}

func report(path []action) {
	s := initial()
	for _, a := range path {
		fmt.Print(s.describe(a), "; ")
		s.apply(a)
	}
	fmt.Printf("\nVIOLATION in %d steps: %s\n", len(path), check(&s))
}

func mix(a, b uint64) uint64 {
	a = (a ^ b*0x9e3779b97f4a7c15) + 0x632be59bd9b4e019
	a = (a ^ a>>30) * 0xbf58476d1ce4e5b9
	a = (a ^ a>>27) * 0x94d049bb133111eb
	return a ^ a>>31
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

type renaming struct {
	to  []int
	set [1 << capN]uint64
}

var renamings []renaming

func permute(p []int) {
	if len(p) == n {
		r := renaming{to: slices.Clone(p)}
		for m := range 1 << n {
			for w := range n {
				r.set[m] |= uint64(m>>w&1) << p[w]
			}
		}
		renamings = append(renamings, r)
	}
	for w := range n {
		if !slices.Contains(p, w) {
			permute(append(p, w))
		}
	}
}

// fingerprint is the same for states that differ only in the witnesses' names or the order of creation.
func (s *state) fingerprint() uint64 {
	var key [capN]uint64
	for w := range n {
		x := &s.w[w]
		key[w] = uint64(x.promise) | uint64(x.synced)<<4 | uint64(x.ever)<<8 | uint64(x.echoEp)<<12 | uint64(x.echoIdx)<<16 |
			uint64(x.run)<<24 | uint64(x.m)<<28 | bit(x.good)<<32 | bit(x.damaged)<<33 | uint64(s.h[x.tip].idx)<<34
	}
	best := ^uint64(0)
next:
	for i := range renamings {
		r := &renamings[i]
		for w := range n {
			for v := range n {
				if key[w] < key[v] && r.to[w] > r.to[v] {
					continue next
				}
			}
		}
		var hs [capHeader]uint64
		sum := mix(uint64(s.restarts), 1)
		for i := uint8(1); i < s.nh; i++ {
			h := &s.h[i]
			sigs := uint64(0)
			for _, m := range h.sigs[1 : maxEpoch+1] {
				sigs = sigs<<5 | r.set[m]
			}
			hs[i] = mix(mix(hs[h.parent], sigs), uint64(h.ep)|bit(h.newView)<<4|r.set[h.fresh]<<8|r.set[h.echoes]<<16|uint64(h.cert)<<24|bit(h.wrong)<<32|bit(h.unsigned)<<33)
			if h.proposal != i {
				hs[i] = mix(hs[i], hs[h.proposal])
			}
			sum += hs[i]
		}
		for _, x := range s.viewChanges[:s.ns] {
			z := uint64(x.ep()) | uint64(r.to[x.by()])<<4 | bit(x.good())<<8 | 1<<40
			for w := range n {
				z |= uint64(x.run(w)) << (12 + 4*r.to[w])
			}
			if off.restamp {
				z |= uint64(x.run(4)) << 32
			}
			sum += mix(hs[x.tip()], z)
		}
		for w := range n {
			x := &s.w[w]
			z := mix(hs[x.tip], key[w]|uint64(r.to[w])<<44|r.set[x.answers]<<48|1<<60)
			if x.echo != none {
				z = mix(z, hs[x.echo]+1)
			}
			sum += z
		}
		best = min(best, sum)
	}
	return best | 1
}

// A node is stored as its last step; its state is rebuilt by replay.
type node struct {
	parent uint32
	step   action
}

func search() {
	permute(nil)
	start := time.Now()
	table := make([]atomic.Uint64, 1<<*logSize)
	insert := func(h uint64) bool {
		for i := h >> (64 - *logSize); ; i = (i + 1) & (1<<*logSize - 1) {
			if table[i].Load() == 0 && table[i].CompareAndSwap(0, h) {
				return true
			}
			if table[i].Load() == h {
				return false
			}
		}
	}
	levels := [][]node{{{}}}
	pathTo := func(i uint32, path []action) []action {
		for d := len(levels) - 1; d > 0; d-- {
			path, i = append(path, levels[d][i].step), levels[d][i].parent
		}
		slices.Reverse(path)
		return path
	}
	var total atomic.Int64
	var stop atomic.Bool
	var found atomic.Pointer[[]action]
	total.Store(1)
	for len(levels[len(levels)-1]) > 0 {
		level := levels[len(levels)-1]
		parts := make([][]node, *workers)
		var cursor atomic.Int64
		var wg sync.WaitGroup
		for j := range parts {
			wg.Go(func() {
				var path, acts []action
				var out []node
				var s, t state
				for !stop.Load() {
					lo := int(cursor.Add(256)) - 256
					if lo >= len(level) {
						break
					}
					before := len(out)
					for i := lo; i < min(lo+256, len(level)); i++ {
						s, path = initial(), pathTo(uint32(i), path[:0])
						for _, a := range path {
							s.apply(a)
						}
						acts = s.enabled(acts[:0])
						for _, a := range acts {
							t = s
							t.apply(a)
							if !insert(t.fingerprint()) {
								continue
							}
							out = append(out, node{uint32(i), a})
							if check(&t) != "" {
								p := append(slices.Clone(path), a)
								found.Store(&p)
								stop.Store(true)
							}
						}
					}
					if total.Add(int64(len(out)-before)) > int64(len(table))/10*9 || time.Since(start) > *limit {
						stop.Store(true)
					}
				}
				parts[j] = out
			})
		}
		wg.Wait()
		if p := found.Load(); p != nil {
			report(*p)
			return
		}
		if stop.Load() {
			fmt.Printf("INCOMPLETE: no violation to depth %d, %d states\n", len(levels)-1, total.Load())
			return
		}
		levels = append(levels, slices.Concat(parts...))
	}
	fmt.Printf("OK, exhaustive: %d states, depth %d, %.0fs\n", total.Load(), len(levels)-2, time.Since(start).Seconds())
}

// walk gives every walk its own weights for kinds of step and, in phases, for witnesses.
func walk() {
	start := time.Now()
	var next, done, steps, rejoins atomic.Int64
	var found atomic.Pointer[[]action]
	var wg sync.WaitGroup
	for range *workers {
		wg.Go(func() {
			var acts, path []action
			var sums []float64
			for found.Load() == nil && time.Since(start) < *limit {
				i := next.Add(1)
				if i > int64(*walks) {
					return
				}
				r := rand.New(rand.NewPCG(*seed, uint64(i)))
				kind := [kinds]float64{2, 2, 1, 16, 8, 4, 8, .3, .2, .2, .2, .6, .2}
				for k := range kind {
					kind[k] *= float64(int(1) << r.IntN(5))
				}
				var speed [capN]float64
				s := initial()
				for path = path[:0]; len(path) < 200; {
					if len(path) == 0 || r.IntN(12) == 0 {
						for w := range speed {
							speed[w] = []float64{1, 1, .01}[r.IntN(3)]
						}
					}
					acts = s.enabled(acts[:0])
					if len(acts) == 0 {
						break
					}
					sum := 0.0
					sums = sums[:0]
					for _, a := range acts {
						k, w, _, _, _ := a.parts()
						sum += kind[k] * speed[w]
						sums = append(sums, sum)
					}
					at, _ := slices.BinarySearch(sums, r.Float64()*sum)
					_, w, _, _, _ := acts[at].parts()
					was := s.w[w].damaged
					s.apply(acts[at])
					if was && !s.w[w].damaged {
						rejoins.Add(1)
					}
					path = append(path, acts[at])
					if check(&s) != "" {
						p := slices.Clone(path)
						found.Store(&p)
						return
					}
				}
				done.Add(1)
				steps.Add(int64(len(path)))
			}
		})
	}
	wg.Wait()
	if p := found.Load(); p != nil {
		fmt.Printf("after %d walks: ", done.Load())
		report(shrink(*p))
		return
	}
	fmt.Printf("OK: %d walks, %d steps, %d rejoins after disk loss, %.0fs\n", done.Load(), steps.Load(), rejoins.Load(), time.Since(start).Seconds())
}

// shrink drops steps for as long as what is left still ends in a violation.
func shrink(path []action) []action {
	for i := len(path) - 1; i >= 0; i-- {
		s := initial()
		var kept []action
		for j, a := range path {
			if j == i || !slices.Contains(s.enabled(nil), a) {
				continue
			}
			s.apply(a)
			kept = append(kept, a)
			if check(&s) != "" {
				return shrink(kept)
			}
		}
	}
	return path
}
