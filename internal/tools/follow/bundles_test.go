package follow

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A cut that missed such a cite could have half a transfer.
func TestACiteInABundleCounts(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 2))
	g := l.Open(9, l.Client(cluster.Gateway, 0))
	b := l.Stamp(g.Frame(), g.Bundle(l.Worker(1).Frame(wire.Op{Verb: wire.Cite, Shard: 1, Number: 7})))
	if got := (scanned{Batch: &replica.Batch{Parsed: &b.Body}}).cites(l.File); len(got) != 1 || got[0].Index != 7 {
		t.Errorf("the batch cites %v", got)
	}
}
