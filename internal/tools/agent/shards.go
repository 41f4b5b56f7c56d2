package agent

import (
	"errors"
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Calls wait through an outage, so those for one dead shard would fill the agent, and keep out those for the others.

// shardSet has a bit for each shard.
type shardSet uint64

func (s shardSet) each() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for rest := uint64(s); rest != 0 && yield(uint16(bits.TrailingZeros64(rest))); {
			rest &= rest - 1
		}
	}
}

// shards counts the calls under way that need each.
type shards struct {
	file  *cluster.File
	calls [cluster.MaxShards]atomic.Int64
}

func (s *shards) all() shardSet { return 1<<len(s.file.Shards) - 1 }

func (s *shards) of(c *call) (set shardSet) {
	if len(s.file.Shards) == 1 || c.Kind == stream.Other {
		return s.all()
	}
	for _, id := range c.IDs {
		set |= 1 << s.file.ShardOf([]byte(wire.OncePrefix+id.Name))
	}
	for i := range len(c.Locks) + len(c.Changes) {
		set |= 1 << s.file.ShardOf([]byte(c.name(i)))
	}
	return set
}

func (s *shards) count(set shardSet, by int64) {
	for n := range set.each() {
		s.calls[n].Add(by)
	}
}

// stalled returns the shards whose answers are overdue, and how many calls need them.
func (a *Agent) stalled() (set shardSet, calls int) {
	for n := range a.shards.all().each() {
		if waiting := a.shards.calls[n].Load(); waiting > 0 && a.sessions.stalled(n) {
			set, calls = set|1<<n, calls+int(waiting)
		}
	}
	return set, calls
}

// enter admits a request. It counts for its shards until it is answered, and is open until it leaves the room.
func (a *Agent) enter(c *call) error {
	if c.needs = a.shards.of(c); c.filesUsed > stalledShare {
		if stalled, _ := a.stalled(); c.needs&stalled != 0 && stalled != a.shards.all() {
			return errNoFiles
		}
	}
	err := a.room.enter(c, 0)
	if errors.Is(err, errGrants) {
		if stalled, calls := a.stalled(); c.needs&stalled == 0 {
			err = a.room.enter(c, calls)
		}
	}
	if err == nil {
		a.shards.count(c.needs, 1)
	}
	return err
}
