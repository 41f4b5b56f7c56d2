package node

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

func TestTheGaugeAddsUpShardsAndTakesTheTighterLimit(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		memory, used, free int64
		want               core.Fill
	}{
		{1088, 100, 50_000, core.Fill{Limit: 512, Of: "memory", ByMemory: 512, Allowance: 128}},
		{64, 100, 50_000, core.Fill{Limit: 8, Of: "memory", ByMemory: 8, Allowance: 2}},
		{50_000, 28, 600, core.Fill{Limit: 100, Of: "disk", ByMemory: 24_968, Allowance: 24}},
		{50_000, 328, 0, core.Fill{Limit: 100, Of: "disk", ByMemory: 24_968, Allowance: 24}}, // old log has taken the room
	} {
		n := &node{shards: []*shard{{}, {}}}
		n.memory.Store(c.memory * mib)
		for _, s := range n.shards {
			s.usage.Store(&witness.Disk{Used: c.used * mib, Free: c.free * mib})
			s.room.Store(&vfs.Room{Size: (2*c.used + c.free) * mib})
		}
		n.gauge(n.shards[0], 3)
		c.want.Data, c.want.Limit, c.want.ByMemory = 7, c.want.Limit*mib, c.want.ByMemory*mib
		c.want.Allowance *= mib
		got := n.gauge(n.shards[1], 4)
		if disk := (2*c.used + c.free) * mib; got.Disk < disk/2-65*mib || got.Disk > disk/2-63*mib {
			t.Errorf("one of two empty shards has %d bytes of a disk of %d", got.Disk, disk)
		}
		if got.Disk, got.Sessions = 0, 0; got != c.want {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}

// The least allowance is the whole shard's, so one witness's trouble would be everybody's.
func TestAnotherProgramsFilesLeaveTheAllowanceAsItIs(t *testing.T) {
	const gib = 1 << 30
	n := &node{shards: []*shard{{}}}
	n.memory.Store(8 * gib)
	n.shards[0].room.Store(&vfs.Room{Size: 4 * gib})
	with := func(free int64) core.Fill {
		n.shards[0].usage.Store(&witness.Disk{Used: gib / 4, Free: free})
		return n.gauge(n.shards[0], 0)
	}
	if roomy, full := with(3*gib), with(0); full.Allowance != roomy.Allowance || full.Allowance > gib/2 || full.Sessions > full.Disk/4 {
		t.Errorf("with room it is %+v, and without %+v", roomy, full)
	}
}
