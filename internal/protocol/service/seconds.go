package service

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// Range is the Unix seconds from From up to, but not including, To.
type Range struct{ From, To int64 }

// Between returns the whole seconds between two times. A zero time leaves its end open.
func Between(from, to time.Time) Range {
	r := Range{max(from.Add(time.Second-1).Unix(), 0), LastSecond}
	if !to.IsZero() {
		r.To = min(to.Unix(), LastSecond)
	}
	return r
}

// Code implements codec.Format.
func (r *Range) Code(c *codec.Coder) {
	codec.U64(c, &r.From)
	codec.U64(c, &r.To)
	c.Require(0 <= r.From && r.From < r.To && r.To <= LastSecond, "not a range of seconds")
}

// Len counts the seconds.
func (r Range) Len() int64 { return max(r.To-r.From, 0) }

// Has reports whether a second is one of them.
func (r Range) Has(second int64) bool { return r.From <= second && second < r.To }

// Within returns the seconds that are in both ranges.
func (r Range) Within(other Range) Range { return Range{max(r.From, other.From), min(r.To, other.To)} }

// Seconds is a set of them, as ascending ranges that do not touch.
type Seconds []Range

// Union returns the seconds that are in any of the ranges, which it sorts.
func Union(ranges []Range) (all Seconds) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	for _, r := range ranges {
		if last := len(all) - 1; last >= 0 && r.From <= all[last].To {
			all[last].To = max(all[last].To, r.To)
		} else if r.Len() > 0 {
			all = append(all, r)
		}
	}
	return all
}

// Count says how many of the seconds are in a range.
func (s Seconds) Count(in Range) (n int64) {
	for i := sort.Search(len(s), func(i int) bool { return s[i].To > in.From }); i < len(s) && s[i].From < in.To; i++ {
		n += s[i].Within(in).Len()
	}
	return n
}
