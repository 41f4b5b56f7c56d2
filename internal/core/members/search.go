package members

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file finds somebody to tell a node that was down while all the witnesses it knows were replaced.

// askCoordinators has a coordinator that hears too few witnesses cite its set to the other coordinators.
// No witness ever dials it, so the new ones could not find it.
func (c *Core) askCoordinators() {
	if c.isWitness() || c.env.Now() < c.searchAt {
		return
	}
	c.searchAt = c.env.Now() + searchEvery
	quorum := c.file.Shards[c.cfg.Shard].Quorum()
	if c.hearsMajority(c.file) || c.retired() || c.coordinator != nil && c.coordinator.Status().Witnesses >= quorum {
		return
	}
	for n := range c.roster.Coordinators {
		c.peer(core.Coordinator(n)).owed = true
	}
}

// elsewhere is given a file that another of the node's shards has reached. Until this
// shard has it too, the node also speaks to that file's nodes.
func (c *Core) elsewhere(f *cluster.File) {
	if f.Set() > max(c.file.Set(), c.ahead.Set()) {
		c.ahead = f
		c.meet(f)
	}
}
