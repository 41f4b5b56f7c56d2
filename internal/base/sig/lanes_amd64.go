//go:build !purego

package sig

import (
	"encoding/binary"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
	"golang.org/x/sys/cpu"
)

// This file adds several points at once: one in each of the eight lanes of AVX-512, or of the four of AVX2. See journal/signatures-in-lanes.md.

const (
	maxLanes = 8
	limbBits = 51
	// An addend is asked of memory this many steps before it is needed.
	stepsAhead = 3
)

// numbers has a number of the field in each lane: the lowest limb of each, then the next, and so on.
// With eight lanes a number has five limbs. With four, each of those is split after 26 bits.
type numbers [5 * maxLanes]uint64

// arithmetic is what one set of instructions does to all lanes.
type arithmetic struct {
	available bool
	lanes     int
	multiply  func(product, a, b *numbers)
	// addSub sets a to a+b, and b to a-b. Both must be products, and its results can only be swapped or multiplied.
	addSub func(a, b *numbers)
	// swap exchanges the lanes whose bits are set.
	swap func(a, b *numbers, lanes uint16)
	// spread reads addends whose numbers are below 2^255.
	spread func(to *[3]numbers, now, later *[maxLanes]*addend)
}

var (
	eightLanes = arithmetic{cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA, 8, multiplyEight, addSubEight, swapEight, spreadEight}
	fourLanes  = arithmetic{cpu.X86.HasAVX2, 4, multiplyFour, addSubFour, swapFour, spreadFour}
)

func multiplyEight(product, a, b *numbers)
func addSubEight(a, b *numbers)
func swapEight(a, b *numbers, lanes uint16)
func spreadEight(to *[3]numbers, now, later *[maxLanes]*addend)

func multiplyFour(product, a, b *numbers)
func addSubFour(a, b *numbers)
func swapFour(a, b *numbers, lanes uint16)
func spreadFour(to *[3]numbers, now, later *[maxLanes]*addend)

// number returns the product in one lane.
func (a *arithmetic) number(from *numbers, lane int) (n fp.Elt) {
	var limbs [5]uint64
	for k := range limbs {
		if limbs[k] = from[k*maxLanes+lane]; a.lanes < maxLanes {
			limbs[k] += from[k*maxLanes+a.lanes+lane] << 26
		}
	}
	for k := range 4 {
		limbs[k], limbs[k+1] = limbs[k]&(1<<limbBits-1), limbs[k+1]+limbs[k]>>limbBits
	}
	for k := range 4 {
		binary.LittleEndian.PutUint64(n[8*k:], limbs[k]>>(13*k)|limbs[k+1]<<(limbBits-13*k))
	}
	return n
}

// points has no pointer. Go would otherwise put a header before it, and each register would straddle two cache lines.
type points struct {
	x, y, z, t, h, f numbers
	addend           [3]numbers
}

// wideRoom is kept off the stack, since thousands of goroutines may each check a certificate now and then.
type wideRoom struct {
	*points
	steps    [2 * maxRows][maxLanes]*addend
	subtract [2 * maxRows]uint16
	terms    [2 * maxRows]term
}

var wideRooms = sync.Pool{New: func() any { return &wideRoom{points: new(points)} }}

// sumSome works out as many as there are lanes, at most. Fewer have their terms dealt out to several lanes each.
func (a *arithmetic) sumSome(sums []point, equations []equation) {
	w := wideRooms.Get().(*wideRoom) //nolint:forcetypeassert // New makes them
	defer wideRooms.Put(w)
	each, steps := a.lanes/len(equations), 0
	for i := range equations {
		steps = max(steps, (equations[i].rows()+each-1)/each)
	}
	for step := range steps {
		w.steps[step], w.subtract[step] = [maxLanes]*addend{&nothing, &nothing, &nothing, &nothing, &nothing, &nothing, &nothing, &nothing}, 0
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
	w.x, w.y, w.t = numbers{}, numbers{}, numbers{}
	for lane := range a.lanes {
		w.y[lane] = 1
	}
	w.z = w.y
	for step := range steps {
		a.spread(&w.addend, &w.steps[step], &w.steps[min(step+stepsAhead, steps-1)])
		a.add(w.points, w.subtract[step])
	}
	for i := range equations {
		sums[i] = a.point(w.points, i*each)
		for n := 1; n < each; n++ {
			sums[i].addPoint(new(a.point(w.points, i*each+n)))
		}
	}
}

func (a *arithmetic) point(p *points, lane int) point {
	return point{a.number(&p.x, lane), a.number(&p.y, lane), a.number(&p.z, lane), a.number(&p.t, lane)}
}

// add is point.add in each lane.
func (a *arithmetic) add(p *points, subtract uint16) {
	sum, difference, product := &p.addend[0], &p.addend[1], &p.addend[2]
	e, f, g, h := &p.t, &p.f, &p.z, &p.h
	a.swap(sum, difference, subtract)
	a.addSub(&p.y, &p.x)
	a.multiply(f, &p.t, product)
	a.multiply(h, &p.y, sum)
	a.multiply(e, &p.x, difference)
	a.addSub(g, f)
	a.swap(g, f, subtract)
	a.addSub(h, e)
	a.multiply(&p.x, e, f)
	a.multiply(&p.y, g, h)
	a.multiply(&p.t, e, h)
	a.multiply(&p.z, f, g)
}

func (a *arithmetic) sumEach(sums []point, equations []equation) {
	for len(equations) > 0 {
		n := min(len(equations), a.lanes)
		if n == a.lanes/2+1 { // so many would leave the most lanes idle
			n--
		}
		a.sumSome(sums[:n], equations[:n])
		sums, equations = sums[n:], equations[n:]
	}
}

func sumEach(sums []point, equations []equation) {
	switch {
	case eightLanes.available:
		eightLanes.sumEach(sums, equations)
	case fourLanes.available:
		fourLanes.sumEach(sums, equations)
	default:
		sumInTurn(sums, equations)
	}
}
