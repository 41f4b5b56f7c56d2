package inspect

import (
	"fmt"
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/core/witness"
)

// adviseOnClocks names each witness whose clock runs at another rate than most of those that it has been compared with.
func adviseOnClocks(shards []Shard) (advice []string) {
	var named []string
	for i := range shards {
		for n := range shards[i].Witnesses {
			w := &shards[i].Witnesses[n]
			gains := shards[i].gainsOf(w)
			differing := slices.DeleteFunc(slices.Clone(gains), func(gain float64) bool { return math.Abs(gain) <= witness.MaxDrift })
			if 2*len(differing) <= len(gains) || slices.Contains(named, w.Name) {
				continue
			}
			gain, how := differing[0], "faster"
			if gain < 0 {
				how = "slower"
			}
			named = append(named, w.Name)
			advice = append(advice, fmt.Sprintf("the clock of %s runs %.0f%% %s than its peers'. Leases, the retention and the log's times all go by the witnesses' clocks. "+
				"Check that machine's clock source and time service", w.Name, 100*math.Abs(gain), how))
		}
	}
	return advice
}

// gainsOf returns the share by which a witness's clock gains on each other's, as either of the two has measured it.
func (s *Shard) gainsOf(w *Seat) (gains []float64) {
	for _, other := range s.Witnesses {
		if gain, ok := other.ClockGains[w.Name]; ok {
			gains = append(gains, gain)
		} else if gain, ok := w.ClockGains[other.Name]; ok && gain > -1 {
			gains = append(gains, 1/(1+gain)-1)
		}
	}
	return gains
}
