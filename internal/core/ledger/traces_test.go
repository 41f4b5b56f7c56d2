package ledger_test

import (
	"fmt"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests are of rules 3, which forget undated ids.

// waited is for an undated call that began so long ago, and has just heard of the tip.
func waited(l *lt.Log, d time.Duration) wire.Terms {
	return wire.Terms{Since: lt.SinceCall(l.Ledger.Tip().Index, d)}
}

// busyFor spends a thousand ids a second.
func busyFor(l *lt.Log, seconds int) {
	c := l.Worker(2)
	for s := range seconds {
		spendIDs(l, c, s*1000, (s+1)*1000)
	}
}

// The call began just as the id's retention ended, and its request arrives at every later moment.
func TestAnUndatedRepeatIsNeverPaidHoweverLongItWaits(t *testing.T) {
	lengthy.Test(t)
	l := onceLogUnder(t, 3)
	pay(t, l, "a", waited(l, 0), "applied")
	busyFor(l, 40)
	began, first := l.Now, waited(l, 0)
	for n := range 90 {
		if l.Age(10 * time.Second); n%20 == 10 {
			l.Ledger = reload(t, l)
		}
		late := time.Duration(l.Now - began)
		for _, terms := range []wire.Terms{first, waited(l, late)} {
			if got := ask(l, payment(1, "a", terms)); got != "read" && got != "forgotten" {
				t.Fatalf("after %v it is told %q", late, got)
			}
		}
		if late <= wire.TracedFor*9/10 {
			pay(t, l, fmt.Sprint("new ", n), waited(l, late), "applied")
		}
	}
	pay(t, l, "new", waited(l, time.Duration(l.Now-began)), "forgotten")
	pay(t, l, "a", waited(l, 0), "applied")
	pay(t, l, "b", wire.Terms{Since: wire.Since{Batch: l.Ledger.Tip().Index + 1}}, "nonsense")
}

func TestAQuietShardServesAnUndatedCallHoweverLongItWaits(t *testing.T) {
	l := onceLogUnder(t, 3)
	pay(t, l, "a", waited(l, 0), "applied")
	l.Age(2 * wire.TracedFor)
	pay(t, l, "a", waited(l, year), "forgotten")
	pay(t, l, "b", waited(l, year), "applied")
}

func TestAnOutageOfABusyShardEndsNoUndatedCall(t *testing.T) {
	l := onceLogUnder(t, 3)
	busyFor(l, 40)
	l.Age(2 * wire.TracedFor)
	before := waited(l, 0)
	l.Wait(24 * time.Hour)
	pay(t, l, "a", before, "applied")
}

func TestTracesOfEarlierRulesVouchForNoMoreThanTheyDid(t *testing.T) {
	l := lookBackLog(t)
	l.Stamp(spend(l))
	busyFor(l, 40)
	l.Age(110 * time.Second)
	l.Ledger, l.Rules = reload(t, l), 3
	l.Age(time.Second)
	l.Ledger = reload(t, l)
	pay(t, l, onceID[1:], waited(l, 2*time.Minute), "forgotten")
	pay(t, l, "new", waited(l, 0), "applied")
}
