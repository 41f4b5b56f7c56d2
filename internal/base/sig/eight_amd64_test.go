//go:build !purego

package sig

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// Random signatures would never bring the limbs to their bounds.
func TestLanesCalculateRightlyAtTheBoundsOfTheirLimbs(t *testing.T) {
	if !addsWide {
		t.Skip("NOT CHECKED: needs AVX-512 IFMA")
	}
	const most = 1<<limbBits + 1<<16 - 1
	random, prime := rand.New(rand.NewPCG(1, 2)), new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	value := func(e *eight, lane int) *big.Int {
		n := new(big.Int)
		for _, limb := range slices.Backward(e[:]) {
			if n.Lsh(n, limbBits).Add(n, new(big.Int).SetUint64(limb[lane])); limb[lane] > most {
				t.Fatalf("a limb is %x", limb[lane])
			}
		}
		packed := e.lane(lane)
		if slices.Reverse(packed[:]); n.Cmp(new(big.Int).SetBytes(packed[:])) != 0 {
			t.Fatalf("%x is packed as %x", n, packed)
		}
		return n
	}
	for range 3000 {
		var a, b, product eight
		for k := range a {
			for lane := range lanes {
				for _, e := range []*eight{&a, &b} {
					e[k][lane] = []uint64{0, 1, 1<<limbBits - 19, 1<<limbBits - 1, 1 << limbBits, most, most, most, random.Uint64N(most)}[random.IntN(9)]
				}
			}
		}
		sum, difference := a, b
		multiply(&product, &a, &b)
		addSub(&sum, &difference)
		for lane := range lanes {
			x, y := value(&a, lane), value(&b, lane)
			for got, want := range map[*eight]*big.Int{&product: new(big.Int).Mul(x, y), &sum: new(big.Int).Add(x, y), &difference: new(big.Int).Sub(x, y)} {
				if want.Sub(want, value(got, lane)).Mod(want, prime).Sign() != 0 {
					t.Fatalf("%x and %x give %x", x, y, value(got, lane))
				}
			}
		}
	}
}
