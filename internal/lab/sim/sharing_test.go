package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

func TestShardsWithTheSameWitnessesCutFewerBatches(t *testing.T) {
	t.Parallel()
	batches := func(shards int) uint64 {
		w := start(t, sim.Config{Shards: shards})
		var clients []*sim.Client
		for range 8 {
			clients = append(clients, regular(t, w, 0))
		}
		before := w.Certified(0).Index
		var last *sim.Call
		for i := range 400 {
			last = clients[i%len(clients)].Acquire(sim.Shared(onEachShard(w, fmt.Sprint(i, "/"))[0]))
			w.Run(250 * time.Microsecond)
		}
		if !last.AwaitGrant(10 * time.Millisecond) {
			t.Fatalf("one of %d shards has fallen behind", shards)
		}
		return w.Certified(0).Index - before
	}
	if alone, shared := batches(1), batches(8); shared > alone*2/3 {
		t.Errorf("the same load takes %d batches alone, and %d as one of eight shards", alone, shared)
	}
}
