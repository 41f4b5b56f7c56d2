package agent

import (
	"context"
	"errors"
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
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

func (s *shards) of(id *string, names []string) (set shardSet) {
	if id != nil {
		set = 1 << s.file.ShardOf([]byte(wire.OncePrefix+*id))
	}
	for _, name := range names {
		set |= 1 << s.file.ShardOf([]byte(name))
	}
	return set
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

// enter admits a call that needs these shards until it calls answered. It is open until it leaves the holds.
func (a *Agent) enter(ctx context.Context, needs shardSet) (answered func(), _ error) {
	if filesUsed(ctx) > stalledShare {
		if stalled, _ := a.stalled(); needs&stalled != 0 && stalled != a.shards.all() {
			return nil, errNoFiles
		}
	}
	err := a.holds.enter(0)
	if errors.Is(err, errGrants) {
		if stalled, calls := a.stalled(); needs&stalled == 0 {
			err = a.holds.enter(calls)
		}
	}
	if err != nil {
		return nil, err
	}
	count := func(by int64) {
		for n := range needs.each() {
			a.shards.calls[n].Add(by)
		}
	}
	count(1)
	return func() { count(-1) }, nil
}
