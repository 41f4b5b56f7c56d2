package ledger_test

import (
	"fmt"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAnUndatedIDIsNeverForgotten(t *testing.T) {
	l := onceLogUnder(t, 3)
	issued := l.Now
	pay(t, l, "before the upgrade", wire.Terms{}, "applied")
	l.Rules = wire.Rules
	pay(t, l, "after it", wire.Terms{}, "applied")
	for _, change := range []func(){
		func() {},
		func() { l.Wait(-time.Hour) },
		func() { l.Ledger = reload(t, l) },
		func() { restored(l) },
	} {
		change()
		outlive(l)
		for _, id := range []string{"before the upgrade", "after it"} {
			pay(t, l, id, waited(l, 0), "read")
			pay(t, l, id, dated(issued), "read")
		}
		if kept, _ := l.Ledger.UndatedIDs(); kept != 2 || l.Ledger.IDs() != 2 {
			t.Fatalf("it has %d ids, and counts %d as undated", l.Ledger.IDs(), kept)
		}
	}
}

func TestANewUndatedJobRunsHoweverLongItHasWaited(t *testing.T) {
	for rules, want := range map[uint16]string{3: "forgotten", wire.Rules: "applied"} {
		l := onceLogUnder(t, rules)
		busyFor(l, 40)
		l.Age(2 * wire.TracedFor)
		pay(t, l, "new", waited(l, year), want)
	}
}

func TestUndatedIDsTakeOnlyTheirShare(t *testing.T) {
	const most = 20_000
	for rules, beyond := range map[uint16]string{3: "applied", wire.Rules: "needs date"} {
		l := onceLogUnder(t, rules)
		l.Stamp()
		l.Allow(0, most*48)
		holder, c := l.Worker(1), l.Worker(2)
		l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, onceID)))
		c.Acked = 1 << 62
		for n := 1; n <= most; {
			var ops []wire.Op
			for ; len(ops) < 50; n++ {
				ops = append(ops, payment(uint64(n), fmt.Sprint(n), wire.Terms{}))
			}
			l.Stamp(c.Frame(ops...))
		}
		pay(t, l, "one more", wire.Terms{}, beyond)
		pay(t, l, "dated", dated(l.Now), "applied")
		l.Ledger = reload(t, l)
		pay(t, l, "another", wire.Terms{}, beyond)
		pay(t, l, fmt.Sprint(most), wire.Terms{}, "read")
		expect(t, l.Stamp(holder.Frame(lt.Commit(1, "done"))), holder, "written")
		l.Allow(0, (most+2)*48)
		pay(t, l, "with more memory", wire.Terms{}, "applied")
		pay(t, l, "beyond that", wire.Terms{}, beyond)
	}
}

func TestAnUndatedCallOffIsToldIfItsIDMayBeForgotten(t *testing.T) {
	callOff := func(l *lt.Log, id string) string {
		op := lt.Add(1, wire.NoWindow, wire.OncePrefix+id)
		op.Plan.Memo, op.Terms = wire.CallOff, []wire.Terms{waited(l, 0)}
		return ask(l, op)
	}
	for rules, want := range map[uint16]string{3: "applied", wire.Rules: "forgotten"} {
		l := onceLogUnder(t, 3)
		pay(t, l, "before the upgrade", wire.Terms{}, "applied")
		outlive(l)
		l.Rules = rules
		pay(t, l, "dated", dated(l.Now), "applied")
		outlive(l)
		l.Ledger = reload(t, l)
		for id, want := range map[string]string{"before the upgrade": want, "dated": want, "new": "applied"} {
			if got := callOff(l, id); got != want {
				t.Errorf("under rules %d, the call-off of %q is told %q, want %q", rules, id, got, want)
			}
		}
	}
	l := onceLog(t)
	pay(t, l, "undated", wire.Terms{}, "applied")
	outlive(l)
	if restored(l); callOff(l, "new") != "applied" {
		t.Error("a restored shard that has forgotten nothing is in doubt")
	}
}

// They all come due together here, as they do once the retention is shortened.
func TestNoBatchRenewsAllUndatedIDs(t *testing.T) {
	const all, most = 40_000, 1 << 14
	l := onceLog(t)
	c := l.Worker(1)
	c.Acked = 1 << 62
	for n := 0; n < all; {
		var ops []wire.Op
		for ; len(ops) < 2000; n++ {
			memo := nthMemo(n)
			ops = append(ops, lt.Acquire(uint64(n+1), lock.Exclusive, string(nthID(n))), lt.Commit(uint64(n+1), string(memo[:])))
		}
		l.Stamp(c.Frame(ops...))
	}
	issued := dated(l.Now)
	pay(t, l, "behind them", issued, "applied")
	for range 250 {
		before := l.Ledger.NextID()
		l.Wait(time.Second)
		if renewed := l.Ledger.NextID() - before; renewed > most {
			t.Fatalf("one batch has renewed %d ids", renewed)
		} else if renewed > 0 {
			l.Undo()
			l.Stamp()
			l.Ledger = reload(t, l)
			expectIDs(t, l.Ledger, 0, all, all)
		}
	}
	if kept, _ := l.Ledger.UndatedIDs(); kept != all || l.Ledger.NextID() != 3*all+1 {
		t.Errorf("after two retentions it keeps %d undated ids, and has numbered %d", kept, l.Ledger.NextID())
	}
	pay(t, l, "behind them", issued, "too old")
}
