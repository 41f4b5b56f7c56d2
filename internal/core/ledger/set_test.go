package ledger_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A name and an id lapse under a short retention, and must stay lapsed under a long one, for a node that replays with the newest file too.
func TestEachBatchRunsByTheRetentionOfItsEpoch(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Retention = 10 * time.Second
	x.File.Sign(x.Owner)
	l, id := lt.New(t, x), wire.OncePrefix+"job"
	c := l.Worker(1)
	l.Stamp(c.Frame(lt.Acquire(1, lock.Shared, "idle"), lt.Release(1), lapsing(l, lt.Add(2, wire.NoWindow, id, "n"))))
	l.Age(wire.OnceWindow + 15*time.Second)
	l.Stamp(c.Frame(lt.Acquire(3, lock.Shared, "young"), lt.Release(3)))
	next := x.Change(func(f *cluster.File) { f.Retention = 20 * time.Second })
	l.HandOver(next)
	if _, spent := l.Ledger.Memo([]byte(id)); spent {
		t.Error("the id has outlived the first retention")
	}
	l.Age(25 * time.Second)
	for _, name := range []string{"idle", "young"} {
		if _, kept := l.Ledger.Record([]byte(name)); kept {
			t.Errorf("%s has not lapsed in a whole retention", name)
		}
	}
	l.Stamp(c.Frame(lt.Acquire(4, lock.Shared, "idle", "young")))

	replayed := ledger.New(next.File, 0)
	for _, b := range l.Batches {
		if _, err := replayed.Replay(&b.Header, &b.Body); err != nil {
			t.Fatalf("batch %d: %v", b.Header.Index, err)
		}
	}
	if _, spent := replayed.Memo([]byte(id)); spent {
		t.Error("a replay has kept the id for the later retention")
	}
}
