package moment

import "math"

// offset bounds how far a clock is ahead of ours, in nanoseconds. The bounds are a round trip apart.
type offset struct{ least, most int64 }

var anyOffset = offset{math.MinInt64, math.MaxInt64}

// nearest takes a clock to agree with the others, unless its readings show that it does not. Clocks
// that are kept right agree far better than a distant reader could measure.
func (o offset) nearest(usual int64) int64 { return max(o.least, min(usual, o.most)) }

// commonest returns an offset that fits as many of the clocks as any does.
func commonest(clocks []offset) (usual int64) {
	best := 0
	for _, c := range clocks {
		fits, most := 0, c.most
		for _, other := range clocks {
			if other.nearest(c.least) == c.least {
				fits, most = fits+1, min(most, other.most)
			}
		}
		if fits > best {
			best, usual = fits, c.least+(most-c.least)/2
		}
	}
	return usual
}
