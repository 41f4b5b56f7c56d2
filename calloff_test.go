package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// awayFromItsMark returns an id in the first shard whose first mark is in another.
func (b *bank) awayFromItsMark(stem string) string {
	shardOf := func(id string) uint16 { return b.cluster.File.ShardOf([]byte(wire.OncePrefix + id)) }
	for n := 0; ; n++ {
		if id := fmt.Sprint(stem, n); shardOf(id) == 0 && shardOf(runmarks.Name(id, 1)) != 0 {
			return id
		}
	}
}

func TestACallOffNeedsOnlyTheShardOfItsID(t *testing.T) {
	b := newCutBankUnder(t, cluster.KnownRules)
	ways := map[string]*lockledger.Client{"direct": b.Client, "behind an agent": b.through(b.cluster.AgentAddresses()).Client}
	b.cutOff(1)
	for way, c := range ways {
		for _, id := range []lockledger.Lock{lockledger.Once(b.awayFromItsMark(way)), lockledger.Once(b.awayFromItsMark("dated " + way)).Issued(time.Now())} {
			if err := errors.Join(c.CallOff(b.ctx, id), c.CallOff(b.ctx, id)); err != nil {
				t.Errorf("%s: %v", way, err)
			}
			b.apply(lockledger.ErrCalledOff, id, lockledger.Add(b.on(0, "paid"), 1))
		}
	}
}

func TestACallOffNeedsOnlyTheShardOfItsIDInAnOlderCluster(t *testing.T) {
	b := newCutBankUnder(t, cluster.EarliestRules)
	b.cutOff(1)
	soon, cancel := context.WithTimeout(b.ctx, 3*time.Second)
	defer cancel()
	err := b.CallOff(soon, lockledger.Once(b.awayFromItsMark("job")))
	knownbug.Shows(t, "call-off-needs-another-shard", err != nil, "a call-off waits for the shard of its job's first mark")
}
