package sig

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// earn has a key checked often enough for a table.
func earn(key PublicKey) {
	for range tableAfter {
		tableOf(key)
	}
}

func TestTablesMultiplyAsTheLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for key := range byte(4) {
		public := NewPrivateKey([32]byte{key}).Public()
		base, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&public))
		if err != nil {
			t.Fatal(err)
		}
		multiples := newTable(public)
		for i := range 512 {
			// The first 256 use every entry of the table, and every carry.
			n := [32]byte(bytes.Repeat([]byte{byte(i)}, 32))
			if i >= 256 {
				_, _ = random.Read(n[:])
			}
			n[31] &= 0x1f
			s, err := scalar.NewFromBytesModOrder(n[:])
			if err != nil {
				t.Fatal(err)
			}
			got, want := []point{identity, identity}, curve.NewEdwardsPoint().Mul(base, s)
			got[0].addTimes(multiples, &n, false)
			got[1].addTimes(multiples, &n, true)
			if normalize(got); got[0].encode() != encode(want) || got[1].encode() != encode(want.Neg(want)) {
				t.Fatalf("%x times %v is wrong", n, public)
			}
		}
	}
}

func TestHonestSignaturesNeedOnlyTheTables(t *testing.T) {
	for digest := range byte(200) {
		claims := []Claim{signed(1, digest), signed(2, digest), signed(3, digest)}
		for _, c := range claims {
			earn(c.Key)
		}
		if !exact(claims) {
			t.Fatalf("%x went to the library", claims)
		}
	}
}

func BenchmarkCertificate(b *testing.B) {
	var certificates [256][]Claim
	for i := range certificates {
		for key := range 3 {
			certificates[i] = append(certificates[i], signed(byte((i+key)%5), byte(i)))
			earn(certificates[i][key].Key)
		}
	}
	for name, verify := range map[string]func([]Claim) []bool{"batch": VerifyEach, "tables": func(c []Claim) []bool { return VerifyServers(c...) }} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				verify(certificates[i%len(certificates)])
			}
		})
	}
}
