package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
)

// BenchmarkTransferAcrossShards gives the median time of one worker's transfers with held locks, on four records
// in one, two or four shards. The three kinds take turns, so that they meet the same noise.
func BenchmarkTransferAcrossShards(b *testing.B) {
	cl, err := up(b.TempDir(), "--shards", "4", "--archive-size", "0")
	if err != nil {
		b.Fatal(err)
	}
	defer cl.stop()
	c, err := lockledger.Open(b.Context(), cl.profile())
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	took := map[int][]time.Duration{}
	for b.Loop() {
		for _, shards := range []int{1, 2, 4} {
			var names []string
			for i := 0; len(names) < 4; i++ {
				if name := fmt.Sprint("acct/", i); c.ShardOf(name) == c.Shard(len(names)%shards) {
					names = append(names, name)
				}
			}
			for range 10 {
				took[shards] = append(took[shards], timeTransfer(b, c, names))
			}
		}
	}
	for shards, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, fmt.Sprint("ms-in-", shards))
	}
}

func timeTransfer(b *testing.B, c *lockledger.Client, names []string) time.Duration {
	var locks []lockledger.Lock
	for _, name := range names {
		locks = append(locks, lockledger.Exclusive(name))
	}
	began := time.Now()
	g, err := c.Acquire(b.Context(), locks...)
	if err != nil {
		b.Fatal(err)
	}
	for _, name := range names {
		g.Set(name, []byte("100"))
	}
	if err := g.Commit(b.Context()); err != nil {
		b.Fatal(err)
	}
	return time.Since(began)
}
