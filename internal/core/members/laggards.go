package members

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gets parcels to a shard that is still in an earlier set, where all of this set's counterparts may be down.
// They go through the sites that have left this shard. Those must get no data afterwards, so it is a coordinator that says which shards lag.

type lag struct {
	shards uint64 // as bits
	set    uint32 // the earliest that one of them is in
}

// Beside is given the file that each of the node's shards has reached. It must be called in the core's turn.
func (c *Core) Beside(files map[uint16]*cluster.File) {
	newest := c.file
	c.lag = lag{set: c.file.Set()}
	for shard, f := range files {
		if f.Set() > newest.Set() {
			newest = f
		} else if f.Set() < c.file.Set() && !c.isWitness() {
			c.lag = lag{c.lag.shards | 1<<shard, min(c.lag.set, f.Set())}
		}
	}
	c.elsewhere(newest)
}

// copyParcel is given each parcel that the node sends to a counterpart.
func (c *Core) copyParcel(m *wire.Carried) {
	earliest := c.file.Set()
	for _, n := range c.file.Coordinators {
		if p := c.hears(n.Key); p != nil && p.Lagging>>m.Parcel.To&1 != 0 && !c.dismissed(n.Key) {
			earliest = min(earliest, p.LagsIn)
		}
	}
	if earliest == c.file.Set() || c.witness == nil {
		return
	}
	files := slices.DeleteFunc(slices.Collect(c.file.Line), func(f *cluster.File) bool { return f.Set() < earliest })
	for n, w := range c.roster.Witnesses {
		if !c.lists(c.file, w.Key) && slices.ContainsFunc(files, func(f *cluster.File) bool { return c.lists(f, w.Key) }) {
			c.env.Send(core.Witness(n), m)
		}
	}
}
