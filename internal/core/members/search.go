package members

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds somebody to tell a node that was down while all the witnesses it knows were replaced.

func (c *Core) search() {
	if now := c.env.Now(); now >= c.searchAt {
		c.searchAt = now + searchEvery
		c.askClient()
		c.askCoordinators()
	}
}

// askClient asks one of the clients that cite a later set, since the node admits no server that its files lack.
func (c *Core) askClient() {
	var ahead []core.Peer
	for client, hello := range c.clients {
		if hello.Set > c.file.Set() {
			ahead = append(ahead, client)
		}
	}
	if len(ahead) > 0 {
		slices.SortFunc(ahead, func(a, b core.Peer) int { return cmp.Compare(a.N, b.N) })
		c.env.Send(ahead[c.env.Rand()%uint64(len(ahead))], &wire.FetchHandOver{Set: c.file.Set()})
	}
}

// askCoordinators has a coordinator that hears too few witnesses cite its set to the other coordinators.
// No witness ever dials it, so the new ones could not find it.
func (c *Core) askCoordinators() {
	if c.isWitness() {
		return
	}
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
