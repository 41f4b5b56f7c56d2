package sig

import (
	fp "github.com/cloudflare/circl/math/fp25519"
)

// This file multiplies a fixed point of the curve in 32 additions and no
// doubling. It takes variable time, so it is for public values only.

// point is x/z, y/z with t = xy/z, as in RFC 8032, section 5.1.4.
type point struct{ x, y, z, t fp.Elt }

// addend is a point ready to be added: y+x, y-x and 2dxy.
type addend struct{ sum, difference, product fp.Elt }

// table has (j+1) × 256^i times a point in row i and column j. It takes 384 KiB.
type table [32][128]addend

var (
	one      = fp.Elt{1}
	identity = point{y: one, z: one}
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
	if fp.Modp(&p.x); p.x[0]&1 != encoded[31]>>7 {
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
	fp.Add(&a.product, &a.product, &a.product)
	return a
}

// add adds or subtracts. The formula holds for any two points.
func (p *point) add(a *addend, subtract bool) {
	sum, difference, f, g := &a.sum, &a.difference, new(fp.Elt), new(fp.Elt)
	h, e := p.y, p.x
	if subtract {
		sum, difference = difference, sum
	}
	fp.AddSub(&h, &e)
	fp.Mul(&h, &h, sum)
	fp.Mul(&e, &e, difference)
	fp.Mul(f, &p.t, &a.product)
	fp.Add(g, &p.z, &p.z)
	fp.AddSub(&h, &e)
	if fp.AddSub(g, f); subtract {
		f, g = g, f
	}
	fp.Mul(&p.x, &e, f)
	fp.Mul(&p.y, g, &h)
	fp.Mul(&p.z, f, g)
	fp.Mul(&p.t, &e, &h)
}

func newTable(encoded [32]byte) *table {
	t, base := new(table), decode(encoded)
	for i := range t {
		var multiples [256]point
		p, step := identity, base.addend()
		for j := range multiples {
			p.add(&step, false)
			multiples[j] = p
		}
		multiples[128] = multiples[255]
		normalize(multiples[:129])
		for j := range t[i] {
			t[i][j] = multiples[j].addend()
		}
		base = multiples[128]
	}
	return t
}

// addTimes adds or subtracts n times a table's point, for n below 2^254.
func (p *point) addTimes(t *table, n *[32]byte, subtract bool) {
	// Fetched first, the addends wait for memory together.
	var addends [32]addend
	var digits [32]int8
	carry := 0
	for i, b := range n {
		digit := int(b) + carry
		digits[i], carry = int8(digit), (digit+128)>>8
		if digit -= carry << 8; digit != 0 {
			addends[i] = t[i][max(digit, -digit)-1]
		}
	}
	for i, digit := range digits {
		if digit != 0 {
			p.add(&addends[i], subtract != (digit < 0))
		}
	}
}
