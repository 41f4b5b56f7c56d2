package sim_test

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

func TestRandomRunsWithPosts(t *testing.T) {
	lengthy.Test(t)
	for _, n := range []uint64{0, 1, sim.FeedSeeds + 2} {
		t.Run(fmt.Sprint(sim.AcrossSeeds+sim.PostSeeds+n), func(t *testing.T) {
			t.Parallel()
			if result, err := sim.Run(sim.AcrossSeeds+sim.PostSeeds+n, nil, false); err != nil || result.Counts["post: committed"] == 0 {
				t.Fatalf("%d posts have committed: %v", result.Counts["post: committed"], err)
			}
		})
	}
}
