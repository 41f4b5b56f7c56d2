package archive

import (
	"slices"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

func TestAJobInABundleIsIndexed(t *testing.T) {
	const id = wire.OncePrefix + "job"
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	g := l.Open(9, l.Client(cluster.Gateway, 0))
	b := l.Stamp(g.Frame(), g.Bundle(l.Worker(1).Frame(lt.Add(1, 1, id, "a"))))
	if got := jobKeys(nil, 1, &follow.Stretch{Batches: []*replica.Batch{{Parsed: &b.Body}}}); !slices.Equal(got, []uint64{jobKey(1, []byte(id))}) {
		t.Errorf("the index has %d keys", len(got))
	}
}
