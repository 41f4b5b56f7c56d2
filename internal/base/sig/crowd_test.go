package sig

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkCrowd checks lots like a gateway's bundles, from more or fewer keys.
func BenchmarkCrowd(b *testing.B) {
	for _, keys := range []int{16, 2000, 25000} {
		all := make([]Statement, keys)
		for i := range all {
			key := NewPrivateKey(Sum(fmt.Append(nil, keys, i)))
			all[i] = Statement{Key: key.Public(), Signature: key.Sign(Hash{})}
		}
		for _, size := range []int{8, 48, 256} {
			b.Run(fmt.Sprintf("keys=%d/lot=%d", keys, size), func(b *testing.B) {
				lot := make([]Statement, size)
				check := func() {
					for i := range lot {
						lot[i] = all[rand.IntN(keys)]
					}
					VerifyEach(lot)
				}
				for b.Loop() {
					check()
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/signature")
			})
		}
	}
}
