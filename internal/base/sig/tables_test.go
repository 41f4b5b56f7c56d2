package sig

import (
	"bytes"
	"crypto/subtle"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// earn returns once the key has its tables, if it can have any.
func earn(key PublicKey) {
	for ready := !key.Sound(); !ready; {
		ready = servers.of(key) != nil && others.of(key) != nil
	}
}

func FuzzTablesAgreeWithTheLibrary(f *testing.F) {
	f.Add(byte(0), []byte{})
	f.Add(byte(1), []byte{0, 1})
	f.Add(byte(2), append(make([]byte, 63), 0x10))
	f.Fuzz(func(t *testing.T, digest byte, flips []byte) {
		c := signed(digest%4, digest)
		subtle.XORBytes(c.Signature[:], c.Signature[:], flips)
		agree(t, c, Verify(c.Key, c.Digest, c.Signature))
	})
}

func TestTablesMultiplyAsTheLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var equations []equation
	var want [][32]byte
	for key := range byte(4) {
		public := NewPrivateKey([32]byte{key}).Public()
		base, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&public))
		if err != nil {
			t.Fatal(err)
		}
		multiples := newTable(public, 4<<(key%2))
		// The first 256 use every entry of the table, and every carry.
		number := func(i int) *scalar.Scalar {
			n := bytes.Repeat([]byte{byte(i)}, 32)
			if i >= 256 {
				_, _ = random.Read(n)
			}
			n[31] &= 0x0f
			s, err := scalar.NewFromCanonicalBytes(n)
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
		for i := range 512 {
			s, k, e := number(i*int(key)%512), number(i), equation{key: multiples}
			_, _ = s.ToBytes(e.s[:]), k.ToBytes(e.k[:])
			sum := curve.NewEdwardsPoint().DoubleScalarMulBasepointVartime(k, curve.NewEdwardsPoint().Neg(base), s)
			equations, want = append(equations, e), append(want, encode(sum))
		}
	}
	for together := 1; together <= 17; together++ {
		for way, sum := range []func([]point, []equation){sumEach, sumInTurn}[:1+1/together] {
			got := make([]point, len(equations))
			for at := 0; at < len(got); at += together {
				end := min(at+together, len(got))
				sum(got[at:end], equations[at:end])
			}
			normalize(got)
			for i := range got {
				if got[i].encode() != want[i] {
					t.Fatalf("way %d, %d together: %x times the base less %x times key %d is wrong", way, together, equations[i].s, equations[i].k, i/512)
				}
			}
		}
	}
}

func TestHonestSignaturesNeedOnlyTheTables(t *testing.T) {
	for digest := range byte(200) {
		statements := []Statement{signed(1, digest), signed(2, digest), signed(3, digest)}
		for _, c := range statements {
			earn(c.Key)
		}
		if slices.Contains(append(servers.exact(statements), others.exact(statements)...), false) {
			t.Fatalf("%x went to the library", statements)
		}
	}
}

func benchmark(b *testing.B, ts *tables, keys, together int) {
	b.Helper()
	statements := make([]Statement, 3000)
	for i := range statements {
		k, digest := NewPrivateKey([32]byte{byte(i % keys), byte(i % keys >> 8)}), Hash{byte(i), byte(i >> 8)}
		statements[i] = Statement{k.Public(), digest, k.Sign(digest)}
		for range ts.after {
			ts.of(k.Public())
		}
	}
	for i, verify := range []func([]Statement) []bool{verifyBatch, func(c []Statement) []bool { return verifyWith(ts, c) }} {
		b.Run([]string{"library", "tables"}[i], func(b *testing.B) {
			for at := 0; b.Loop(); at = (at + together) % len(statements) {
				verify(statements[at : at+together])
			}
		})
	}
}

func BenchmarkCertificate(b *testing.B)        { benchmark(b, servers, 5, 3) }
func BenchmarkFrameOfOneKey(b *testing.B)      { benchmark(b, others, 1, 1) }
func BenchmarkFrameOf1000Keys(b *testing.B)    { benchmark(b, others, 1000, 1) }
func Benchmark60FramesOf1000Keys(b *testing.B) { benchmark(b, others, 1000, 60) }
