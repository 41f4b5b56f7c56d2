package ledger_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func expressLog(t *testing.T) *lt.Log {
	l := newLog(t)
	l.Ledger.General = 0
	return l
}

// The other tests would pass if no request were ever lone.
func TestEveryUsualRequestOfFreeRecordsIsLone(t *testing.T) {
	l := expressLog(t)
	c := l.Worker(1)
	stampRead(l, c, lt.Acquire(1, lock.Exclusive, "long", "short"), lt.Commit(1, strings.Repeat("x", wire.LongValue), "x"))
	with := func(op wire.Op, change func(*wire.Op)) wire.Op {
		change(&op)
		return op
	}
	for name, op := range map[string]wire.Op{
		"a read":       lt.Acquire(2, lock.Shared, "short"),
		"a long value": lt.Acquire(2, lock.Exclusive, "long"),
		"a new name":   lt.Acquire(2, lock.Exclusive, "new"),
		"many records": lt.Acquire(2, lock.Exclusive, namesIn(l, "", 200)...),
		"a Once id":    lt.Acquire(2, lock.Exclusive, wire.OncePrefix+"job", "short"),
		"a try":        with(lt.Acquire(2, lock.Shared, "short"), func(op *wire.Op) { op.Verb = wire.Try }),
		"a nonce":      with(lt.Acquire(2, lock.Shared, "short"), func(op *wire.Op) { op.Nonce[0] = 1 }),
	} {
		last := c.Last
		if l.Stamp(c.Frame(op)); l.Ledger.Lone() != 1 {
			t.Errorf("%s is not lone", name)
		}
		if l.Undo(); l.Ledger.Lone() != 0 {
			t.Errorf("%s has outlasted its undo", name)
		}
		c.Last = last
	}
}

func TestALoneRequestIsListedHasALeaseAndExpires(t *testing.T) {
	l := expressLog(t)
	c := l.Worker(1)
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a", "b")))
	l.Age(3 * time.Second)
	locked := slices.Collect(l.Ledger.Locked)
	for _, r := range locked {
		timed := maps.Collect(l.Ledger.Timed(&r))
		if held := timed[ledger.Ticket{Number: r.Ticket, Mode: lock.Exclusive, Held: true, Session: c.ID}]; len(timed) != 1 || held < 2*time.Second {
			t.Errorf("%s has the tickets %v", r.Name, timed)
		}
	}
	leases := slices.Collect(maps.Keys(maps.Collect(l.Ledger.Leases)))
	if len(locked) != 2 || len(leases) != 1 || l.Ledger.Lone() != 1 {
		t.Fatalf("%d records are locked, under %d leases, by %d lone requests", len(locked), len(leases), l.Ledger.Lone())
	}
	var notices []wire.Notice
	for n := range l.File.Shards[0].Witnesses {
		notices = append(notices, l.Notice(n, leases...))
	}
	if l.Append(wire.Body{Notices: notices}); len(slices.Collect(l.Ledger.Locked)) > 0 {
		t.Error("its locks have outlasted its lease")
	}
}
