//go:build !purego

package sig

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func eachArithmetic(t *testing.T, test func(*testing.T, *arithmetic)) {
	t.Helper()
	for _, a := range []*arithmetic{&eightLanes, &fourLanes} {
		t.Run(fmt.Sprint(a.lanes, " lanes"), func(t *testing.T) {
			if !a.available {
				t.Skip("NOT CHECKED: needs AVX-512 IFMA for eight, and AVX2 for four")
			}
			test(t, a)
		})
	}
}

// limb returns the width of the one at a place, and the most that a product has there.
func (a *arithmetic) limb(at int) (bits uint, most uint64) {
	if a.lanes == maxLanes {
		return limbBits, 1<<limbBits + 1<<16 - 1
	}
	bits = 26 - uint(at/a.lanes%2)
	return bits, 1<<bits + 1<<18 - 1
}

func (a *arithmetic) value(n *numbers, lane int) *big.Int {
	value := new(big.Int)
	for at := len(n) - a.lanes + lane; at >= 0; at -= a.lanes {
		bits, _ := a.limb(at)
		value.Lsh(value, bits).Add(value, new(big.Int).SetUint64(n[at]))
	}
	return value
}

// Random signatures would never bring the limbs to their bounds.
func TestLanesCalculateRightlyAtTheBoundsOfTheirLimbs(t *testing.T) {
	eachArithmetic(t, func(t *testing.T, a *arithmetic) {
		random, prime := rand.New(rand.NewPCG(1, 2)), new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
		expect := func(got *numbers, op func(z, x, y *big.Int) *big.Int, x, y *numbers) {
			for lane := range a.lanes {
				want := op(new(big.Int), a.value(x, lane), a.value(y, lane))
				if want.Sub(want, a.value(got, lane)).Mod(want, prime).Sign() != 0 {
					t.Fatalf("%x and %x give %x", x, y, got)
				}
			}
		}
		multiply := func(x, y *numbers) {
			var product numbers
			a.multiply(&product, x, y)
			expect(&product, (*big.Int).Mul, x, y)
			for at, limb := range product {
				if _, most := a.limb(at); limb > most {
					t.Fatalf("a limb is %x", limb)
				}
			}
		}
		for round := range 3000 {
			var x, y numbers
			for at := range x {
				bits, most := a.limb(at)
				for _, n := range []*numbers{&x, &y} {
					n[at] = []uint64{0, 1, 1<<bits - 19, 1<<bits - 1, 1 << bits, most, most, most, random.Uint64N(most)}[random.IntN(9)]
				}
				if round == 0 { // the largest difference
					x[at], y[at] = most, 0
				}
			}
			sum, difference := x, y
			a.addSub(&sum, &difference)
			expect(&sum, (*big.Int).Add, &x, &y)
			expect(&difference, (*big.Int).Sub, &x, &y)
			multiply(&x, &y)
			multiply(&sum, &difference)
			multiply(&difference, &difference)
			for lane := range a.lanes {
				packed := a.number(&x, lane)
				if slices.Reverse(packed[:]); a.value(&x, lane).Cmp(new(big.Int).SetBytes(packed[:])) != 0 {
					t.Fatalf("%x is packed as %x", x, packed)
				}
			}
		}
	})
}

// A wrong sum would only send its signature to the library, and so fail no other test of a set of instructions that the processor does not prefer.
func TestLanesGiveTheSumsOfOneAtATime(t *testing.T) {
	eachArithmetic(t, func(t *testing.T, a *arithmetic) {
		random := rand.NewChaCha8([32]byte{})
		keys := []*table{newTable(NewPrivateKey([32]byte{1}).Public(), 4), newTable(NewPrivateKey([32]byte{2}).Public(), 8)}
		for n := 1; n <= 2*maxLanes+1; n++ {
			equations := make([]equation, n)
			for i := range equations {
				e := &equations[i]
				_, _ = random.Read(e.s[:31])
				_, _ = random.Read(e.k[:(i*13+n)%32])
				e.key = keys[random.Uint64()%2]
			}
			got, want := make([]point, n), make([]point, n)
			a.sumEach(got, equations)
			sumInTurn(want, equations)
			normalize(got)
			normalize(want)
			for i := range got {
				if got[i].encode() != want[i].encode() {
					t.Errorf("sum %d of %d is wrong", i, n)
				}
			}
		}
	})
}
