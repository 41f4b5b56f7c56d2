package ledger_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestOnlyTheNamesOfAnUnsettledBatchNeedIt(t *testing.T) {
	t.Parallel()
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	w := l.Worker(1)
	l.Stamp(w.Frame(lt.Add(1, wire.NoWindow, wire.OncePrefix+"old", "ann", "bo"), lt.Acquire(2, lock.Exclusive, "held", "later")))
	for _, step := range []struct {
		op    wire.Op
		needs map[string]bool
	}{
		{lt.Add(3, wire.NoWindow, wire.OncePrefix+"new", "bo", "cy"), map[string]bool{wire.OncePrefix + "new": true, "bo": true, "cy": true, "held": false}},
		{lt.Add(4, wire.NoWindow, "bo"), map[string]bool{"bo": true, "cy": false, wire.OncePrefix + "new": false}},
		{lt.Commit(2, "1", "2"), map[string]bool{"held": true, "later": true, "ann": false, wire.OncePrefix + "old": false, "nobody": false}},
	} {
		l.Stamp()
		l.Stamp(w.Frame(step.op))
		for name, needs := range step.needs {
			want := l.Ledger.Settled().Index
			if needs {
				want = l.Ledger.Tip().Index
			}
			if got := l.Ledger.UnchangedSince([]byte(name)); got != want || l.Ledger.Settled() == l.Ledger.Tip() {
				t.Errorf("%q is unchanged since batch %d, and not %d", name, got, want)
			}
		}
	}
}
