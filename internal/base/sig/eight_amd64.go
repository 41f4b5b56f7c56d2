//go:build !purego

package sig

import (
	"encoding/binary"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
	"golang.org/x/sys/cpu"
)

// This file adds eight points at once, one in each lane of AVX-512. See journal/signatures-in-lanes.md.

var addsWide = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

const (
	lanes    = 8
	limbBits = 51
	// An addend is asked of memory this many steps before it is needed.
	stepsAhead = 3
)

// eight is a number of the field in each lane, as five limbs.
type eight [5][lanes]uint64

//go:noescape
func multiply(product, a, b *eight)

// addSub sets a to a+b, and b to a-b.
//
//go:noescape
func addSub(a, b *eight)

// swap exchanges the lanes whose bits are set.
//
//go:noescape
func swap(a, b *eight, lanes uint16)

// spread reads addends whose numbers are below 2^255.
//
//go:noescape
func spread(to *[3]eight, now, later *[lanes]*addend)

// lane returns one of the numbers.
func (e *eight) lane(i int) (n fp.Elt) {
	var limbs [5]uint64
	for k := range 4 {
		limbs[k] += e[k][i]
		limbs[k], limbs[k+1] = limbs[k]&(1<<limbBits-1), limbs[k]>>limbBits
	}
	limbs[4] += e[4][i]
	for k := range 4 {
		binary.LittleEndian.PutUint64(n[8*k:], limbs[k]>>(13*k)|limbs[k+1]<<(limbBits-13*k))
	}
	return n
}

// wideRoom is kept off the stack, since thousands of goroutines may each check a certificate now and then.
type wideRoom struct {
	x, y, z, t, h, f eight
	addend           [3]eight
	steps            [2 * maxRows][lanes]*addend
	subtract         [2 * maxRows]uint16
	terms            [2 * maxRows]term
}

var wideRooms = sync.Pool{New: func() any { return new(wideRoom) }}

// sumsWide works out up to eight. Fewer have their terms dealt out to several lanes each.
func sumsWide(sums []point, equations []equation) {
	w := wideRooms.Get().(*wideRoom) //nolint:forcetypeassert // New makes them
	defer wideRooms.Put(w)
	each, steps := lanes/len(equations), 0
	for i := range equations {
		steps = max(steps, (equations[i].rows()+each-1)/each)
	}
	for step := range steps {
		w.steps[step], w.subtract[step] = [lanes]*addend{&nothing, &nothing, &nothing, &nothing, &nothing, &nothing, &nothing, &nothing}, 0
	}
	for i := range equations {
		step, lane := 0, i*each
		for _, t := range equations[i].appendTerms(w.terms[:0]) {
			w.steps[step][lane] = t.addend
			w.subtract[step] |= uint16(t.subtract) << lane
			if step++; step == steps {
				step, lane = 0, lane+1
			}
		}
	}
	w.x, w.y, w.t = eight{}, eight{{1, 1, 1, 1, 1, 1, 1, 1}}, eight{}
	w.z = w.y
	for step := range steps {
		spread(&w.addend, &w.steps[step], &w.steps[min(step+stepsAhead, steps-1)])
		w.add(w.subtract[step])
	}
	for i := range equations {
		sums[i] = w.lane(i * each)
		for n := 1; n < each; n++ {
			sums[i].addPoint(new(w.lane(i*each + n)))
		}
	}
}

func (w *wideRoom) lane(i int) point {
	return point{w.x.lane(i), w.y.lane(i), w.z.lane(i), w.t.lane(i)}
}

// add is point.add in each lane.
func (w *wideRoom) add(subtract uint16) {
	sum, difference, product := &w.addend[0], &w.addend[1], &w.addend[2]
	e, f, g, h := &w.t, &w.f, &w.z, &w.h
	swap(sum, difference, subtract)
	addSub(&w.y, &w.x)
	multiply(f, &w.t, product)
	multiply(h, &w.y, sum)
	multiply(e, &w.x, difference)
	addSub(g, f)
	swap(g, f, subtract)
	addSub(h, e)
	multiply(&w.x, e, f)
	multiply(&w.y, g, h)
	multiply(&w.t, e, h)
	multiply(&w.z, f, g)
}

func sumEach(sums []point, equations []equation) {
	if !addsWide {
		sumInTurn(sums, equations)
		return
	}
	for len(equations) > 0 {
		n := min(len(equations), lanes)
		if n == 5 { // five would leave three lanes idle
			n = 4
		}
		sumsWide(sums[:n], equations[:n])
		sums, equations = sums[n:], equations[n:]
	}
}
