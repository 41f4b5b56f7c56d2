package node

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/witness"
)

func TestTheGaugeAddsUpShardsAndTakesTheTighterLimit(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		memory, used, free int64
		want               core.Fill
	}{
		{1088, 100, 50_000, core.Fill{Limit: 512, Of: "memory", ByMemory: 512}},
		{64, 100, 50_000, core.Fill{Limit: 8, Of: "memory", ByMemory: 8}},
		{50_000, 28, 600, core.Fill{Limit: 100, Of: "disk", ByMemory: 24_968}},
		{50_000, 328, 0, core.Fill{Limit: 100, Of: "disk", ByMemory: 24_968}}, // old log has taken the room
	} {
		n := &node{shards: []*shard{{}, {}}}
		n.memory.Store(c.memory * mib)
		for _, s := range n.shards {
			s.usage.Store(&witness.Disk{Used: c.used * mib, Free: c.free * mib})
		}
		n.gauge(n.shards[0], 3)
		c.want.Data, c.want.Limit, c.want.ByMemory = 7, c.want.Limit*mib, c.want.ByMemory*mib
		c.want.Allowance = max(c.memory-64, c.memory/4) * mib / 8 // whatever the disk
		if got := n.gauge(n.shards[1], 4); got != c.want {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}
