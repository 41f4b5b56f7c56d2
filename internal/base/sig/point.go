package sig

import (
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// This file multiplies a fixed point of the curve by additions from a table, with
// no doubling. It takes variable time, so it is for public values only.

// point is x/z, y/z with t = xy/z, as in RFC 8032, section 5.1.4.
type point struct{ x, y, z, t fp.Elt }

// addend is a point ready to be added: (y+x)/2, (y-x)/2 and dxy, each below the field's prime. The halves save doubling z.
type addend struct{ sum, difference, product fp.Elt }

// table has a row for each digit of a scalar, with the point's multiples by 1 to
// half the radix times that digit's weight. Negative digits stand for the rest.
type table struct {
	bits    int // in a digit: 4 takes 48 KiB, and 8 takes 384
	addends []addend
}

var (
	one      = fp.Elt{1}
	identity = point{y: one, z: one}
	nothing  = identity.addend()
	oneHalf  = func() (h fp.Elt) {
		fp.Inv(&h, &fp.Elt{2})
		return h
	}()
	// curveD is -121665/121666.
	curveD = func() (d fp.Elt) {
		fp.Inv(&d, &fp.Elt{0x42, 0xdb, 0x01})
		fp.Mul(&d, &d, &fp.Elt{0x41, 0xdb, 0x01})
		fp.Neg(&d, &d)
		return d
	}()
)

// decode takes the canonical encoding of a point on the curve.
func decode(encoded [32]byte) point {
	p := point{y: encoded, z: one}
	p.y[31] &= 0x7f
	var u, v fp.Elt
	fp.Sqr(&u, &p.y)
	fp.Mul(&v, &u, &curveD)
	fp.Sub(&u, &u, &one)
	fp.Add(&v, &v, &one)
	fp.InvSqrt(&p.x, &u, &v)
	fp.Modp(&p.x)
	if p.x[0]&1 != encoded[31]>>7 {
		fp.Neg(&p.x, &p.x)
	}
	return p
}

// normalize divides each x and y by its z, with one inversion for all.
// Only encode and addend may then be used.
func normalize(points []point) {
	all := one
	for i := range points {
		points[i].t = all
		fp.Mul(&all, &all, &points[i].z)
	}
	var inverse fp.Elt
	fp.Inv(&inverse, &all)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		fp.Mul(&p.t, &p.t, &inverse)
		fp.Mul(&inverse, &inverse, &p.z)
		fp.Mul(&p.x, &p.x, &p.t)
		fp.Mul(&p.y, &p.y, &p.t)
	}
}

func (p *point) encode() [32]byte {
	fp.Modp(&p.x)
	fp.Modp(&p.y)
	encoded := p.y
	encoded[31] |= p.x[0] << 7
	return encoded
}

func (p *point) addend() (a addend) {
	fp.Add(&a.sum, &p.y, &p.x)
	fp.Sub(&a.difference, &p.y, &p.x)
	fp.Mul(&a.product, &p.x, &p.y)
	fp.Mul(&a.product, &a.product, &curveD)
	fp.Mul(&a.sum, &a.sum, &oneHalf)
	fp.Mul(&a.difference, &a.difference, &oneHalf)
	fp.Modp(&a.sum)
	fp.Modp(&a.difference)
	fp.Modp(&a.product)
	return a
}

// add adds or subtracts. The formula holds for any two points.
func (p *point) add(a *addend, subtract bool) {
	sum, difference, f, g := &a.sum, &a.difference, new(fp.Elt), new(p.z)
	h, e := p.y, p.x
	if subtract {
		sum, difference = difference, sum
	}
	fp.AddSub(&h, &e)
	fp.Mul(&h, &h, sum)
	fp.Mul(&e, &e, difference)
	fp.Mul(f, &p.t, &a.product)
	fp.AddSub(&h, &e)
	fp.AddSub(g, f)
	if subtract {
		f, g = g, f
	}
	fp.Mul(&p.x, &e, f)
	fp.Mul(&p.y, g, &h)
	fp.Mul(&p.z, f, g)
	fp.Mul(&p.t, &e, &h)
}

// addPoint adds one that is in no table, and so has a z of its own.
func (p *point) addPoint(q *point) {
	var a addend
	fp.Add(&a.sum, &q.y, &q.x)
	fp.Sub(&a.difference, &q.y, &q.x)
	fp.Mul(&a.product, &q.t, &curveD)
	fp.Add(&a.product, &a.product, &a.product)
	fp.Mul(&p.z, &p.z, &q.z)
	fp.Add(&p.z, &p.z, &p.z)
	p.add(&a, false)
}

// newTable takes two inversions in all, since each costs as much as thirty additions.
func newTable(encoded [32]byte, bits int) *table {
	weights, p := make([]point, 256/bits), decode(encoded)
	for i := range weights {
		weights[i] = p
		for range bits {
			p.double()
		}
	}
	normalize(weights)
	multiples := make([]point, 0, len(weights)<<(bits-1))
	for i := range weights {
		p, step := identity, weights[i].addend()
		for range 1 << (bits - 1) {
			p.add(&step, false)
			multiples = append(multiples, p)
		}
	}
	normalize(multiples)
	t := &table{bits, make([]addend, len(multiples))}
	for i := range multiples {
		t.addends[i] = multiples[i].addend()
	}
	return t
}

// double follows RFC 8032, section 5.1.4. It neither reads nor sets t.
func (p *point) double() {
	var a, b, c, e, f, g, h fp.Elt
	fp.Sqr(&a, &p.x)
	fp.Sqr(&b, &p.y)
	fp.Sqr(&c, &p.z)
	fp.Add(&c, &c, &c)
	fp.Add(&h, &a, &b)
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&e, &e)
	fp.Sub(&e, &h, &e)
	fp.Sub(&g, &a, &b)
	fp.Add(&f, &c, &g)
	fp.Mul(&p.x, &e, &f)
	fp.Mul(&p.y, &g, &h)
	fp.Mul(&p.z, &f, &g)
}

// maxRows is that of a table with the fewest bits.
const maxRows = 64

func (t *table) rows() int { return 256 / t.bits }

// term is an addend, and 1 if it is to be subtracted.
type term struct {
	*addend
	subtract uint8
}

// appendTerms appends those whose sum is n times the table's point, or its negative. N must be below 2^254.
func (t *table) appendTerms(terms []term, n *[32]byte, subtract uint8) []term {
	carry, half := 0, 1<<(t.bits-1)
	for row := range t.rows() {
		at := row * t.bits
		digit := int(n[at/8])>>(at%8)&(2*half-1) + carry
		carry = (digit + half) >> t.bits
		digit -= carry << t.bits
		if negative := digit >> 31; digit != 0 { // all ones if it is, since a branch would be mispredicted half of the time
			terms = append(terms, term{&t.addends[row*half+(digit^negative)-negative-1], subtract ^ uint8(negative&1)})
		}
	}
	return terms
}

// equation stands for sB - kA, where key has the multiples of A.
type equation struct {
	s, k [32]byte
	key  *table
}

func (e *equation) rows() int { return baseTable().rows() + e.key.rows() }

func (e *equation) appendTerms(terms []term) []term {
	return e.key.appendTerms(baseTable().appendTerms(terms, &e.s, 0), &e.k, 1)
}

// turnRoom is kept off the stack, since thousands of goroutines may each check a certificate now and then.
type turnRoom struct {
	terms   [2 * maxRows]term
	addends [2 * maxRows]addend
}

var turnRooms = sync.Pool{New: func() any { return new(turnRoom) }}

func sumInTurn(sums []point, equations []equation) {
	room := turnRooms.Get().(*turnRoom) //nolint:forcetypeassert // New makes them
	defer turnRooms.Put(room)
	for i := range equations {
		terms, addends := equations[i].appendTerms(room.terms[:0]), &room.addends
		for n, t := range terms { // fetched first, they wait for memory together
			addends[n] = *t.addend
		}
		sums[i] = identity
		for n, t := range terms {
			sums[i].add(&addends[n], t.subtract == 1)
		}
	}
}
