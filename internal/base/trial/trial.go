// Package trial times the stages of transfers in a trial build.
package trial

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Stamps: called, framed, seen by the last witness, received, told, running; then the same for the commit.
type Stamps struct {
	T      [12]int64
	Waited bool
}

func Now() int64 { return time.Now().UnixNano() }

var (
	On  = os.Getenv("TRIAL_STAGES") != ""
	mu  sync.Mutex
	all []Stamps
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

const slot = 700 * time.Millisecond

var (
	variants = strings.Fields(os.Getenv("TRIAL"))
	masks    []uint64
	Forced   atomic.Uint64
)

func Mask(letters string) (m uint64) {
	for _, c := range letters {
		if c >= 'A' && c <= 'z' {
			m |= 1 << (c - 'A')
		}
	}
	return m
}

func init() {
	for _, v := range variants {
		masks = append(masks, Mask(v))
	}
}

func variantAt(t int64) int {
	n, k := int64(len(masks)), t/int64(slot)
	if k/n%2 == 1 {
		return int(n - 1 - k%n)
	}
	return int(k % n)
}

// Is reports whether a switch is on now. All processes agree.
func Is(c byte) bool {
	if len(masks) == 0 {
		return Forced.Load()>>(c-'A')&1 != 0
	}
	return masks[variantAt(Now())]>>(c-'A')&1 != 0
}

func Print(from time.Time, ends []time.Duration) {
	begin, end := from.Add(ends[0]).UnixNano(), from.Add(ends[len(ends)-1]).UnixNano()
	for v := range variants {
		var in []Stamps
		for _, s := range all {
			if t := s.T[0]; t >= begin && t < end && variantAt(t) == v && variantAt(t-200e6) == v && variantAt(t+40e6) == v {
				in = append(in, s)
			}
		}
		if len(in) < 20 {
			continue
		}
		slices.SortFunc(in, func(a, b Stamps) int { return int(a.T[11] - a.T[0] - b.T[11] + b.T[0]) })
		text := "stages " + variants[v]
		for _, q := range []int{50, 90, 99} {
			s := in[len(in)*q/100]
			text += fmt.Sprintf(" %.1f", float64(s.T[11]-s.T[0])/1e6)
		}
		text += "|"
		part := in[:len(in)*95/100]
		for _, i := range []int{1, 7} {
			var sum int64
			for _, s := range part {
				sum += s.T[i] - s.T[i-1]
			}
			text += fmt.Sprintf(" %.2f", float64(sum)/float64(len(part))/1e6)
		}
		fmt.Fprintln(os.Stderr, text)
	}
}
