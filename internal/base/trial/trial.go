// Package trial times the stages of transfers in a trial build.
package trial

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// Stamps: called, framed, seen by the last witness, received, told, running; then the same for the commit.
type Stamps struct {
	T      [12]int64
	Waited bool
}

func Now() int64 { return time.Now().UnixNano() }

var (
	On   = os.Getenv("TRIAL_STAGES") != ""
	mu   sync.Mutex
	all  []Stamps
	once sync.Once
)

func init() {
	if On {
		all = make([]Stamps, 0, 400_000)
	}
}

func Add(s *Stamps) {
	mu.Lock()
	if len(all) < cap(all) {
		all = append(all, *s)
	}
	mu.Unlock()
}

func Reset() { mu.Lock(); all = all[:0]; mu.Unlock() }

func Print(from time.Time, ends []time.Duration) {
	begin := from.UnixNano()
	for _, e := range ends {
		end := from.Add(e).UnixNano()
		var in []Stamps
		for _, s := range all {
			if s.T[0] >= begin && s.T[0] < end {
				in = append(in, s)
			}
		}
		begin = end
		if len(in) < 100 {
			continue
		}
		slices.SortFunc(in, func(a, b Stamps) int { return int(a.T[11] - a.T[0] - b.T[11] + b.T[0]) })
		for _, part := range [][]Stamps{in, in[len(in)*985/1000 : len(in)*995/1000]} {
			text, waited := "stages", 0
			for i := 1; i < 12; i++ {
				var sum int64
				for _, s := range part {
					sum += s.T[i] - s.T[i-1]
				}
				text += fmt.Sprintf(" %.2f", float64(sum)/float64(len(part))/1e6)
			}
			for _, s := range part {
				if s.Waited {
					waited++
				}
			}
			fmt.Fprintf(os.Stderr, "%s q%d%%\n", text, 100*waited/len(part))
		}
	}
}
