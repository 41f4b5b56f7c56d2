package lease_test

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/lease"
	"github.com/lockledger/lockledger/internal/core/ledger"
)

// BenchmarkRenewal's operation is one part. It has more sessions than a crowd, in place of the replay that empties the caches.
func BenchmarkRenewal(b *testing.B) {
	const sessions, batch = 400_000, 1000
	timers, parts := lease.New(0), make([]ledger.Part, sessions)
	for i := range parts {
		rand.Read(parts[i].Session[:])
		parts[i].Lease = time.Minute
	}
	timers.Grew(0, false, parts)
	mathrand.Shuffle(sessions, func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	timers.Grew(0, false, parts)
	b.ResetTimer()
	for n := 0; n < b.N; n += batch {
		timers.Grew(0, false, parts[n%sessions:][:batch])
	}
}
