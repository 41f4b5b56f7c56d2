package ledger_test

import (
	"fmt"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func grantsIn(b *lt.Batch) (n int) {
	for _, p := range b.Result.Parts {
		for _, it := range b.Part(p.Session.Short()).Items() {
			if it.Kind == lock.Granted {
				n++
			}
		}
	}
	return n
}

func TestAWideReleaseGrantsItsReadersOverSeveralBatches(t *testing.T) {
	const records, readers, most = 4096, 24, 2*wire.MaxRecords + 4096
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	var names []string
	for i := range records {
		names = append(names, fmt.Sprintf("%04d", i))
	}
	holder, other, waiter := l.Worker(1), l.Worker(2), l.Worker(3)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, names...)), other.Frame(lt.Acquire(1, lock.Exclusive, "other")))
	l.Stamp(waiter.Frame(lt.Acquire(1, lock.Exclusive, "other")))
	for n := range readers {
		l.Stamp(l.Worker(wire.ShortID(10 + n)).Frame(lt.Acquire(1, lock.Shared, names...)))
	}
	release := holder.Frame(lt.Release(1))
	l.Stamp(release)
	l.Undo()
	granted := grantsIn(l.Stamp(release))
	if granted > most || !l.Ledger.Deferred() {
		t.Fatalf("the release's own batch has %d grants, and leaves some to the next: %v", granted, l.Ledger.Deferred())
	}
	b := l.Stamp(other.Frame(lt.Release(1)))
	expect(t, b, waiter, "granted")
	restartLedger(t, l)
	for n := grantsIn(b) - 1; n > 0; n = grantsIn(l.Stamp()) {
		if granted += n; n > most {
			t.Errorf("a batch has %d grants", n)
		}
	}
	if granted != records*readers || l.Ledger.Deferred() {
		t.Errorf("%d of %d tickets are granted", granted, records*readers)
	}
}

func TestAWitnessThatStaysKeepsItsAllowanceThroughAChange(t *testing.T) {
	for rules, want := range map[uint16][3]uint64{5: {}, wire.Rules: {0, 2 << 20, 1 << 20}} {
		l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1).Under(rules), 0, rules)
		for n := range 3 {
			l.Allow(n, uint64(n+1)<<20)
		}
		l.HandOver(l.ChangeWitnesses(3, 1, 0))
		if got := [3]uint64{l.Ledger.Allowance(0), l.Ledger.Allowance(1), l.Ledger.Allowance(2)}; got != want {
			t.Errorf("under rules %d the allowances are %v, want %v", rules, got, want)
		}
	}
}
