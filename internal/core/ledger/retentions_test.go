package ledger_test

import (
	"fmt"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func logWithRetention(t *testing.T, d time.Duration) *lt.Log {
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Retention = d
	x.File.Sign(x.Owner)
	return lt.NewUnder(t, x, 0, 3) // later rules keep every undated id
}

func changeRetention(t *testing.T, l *lt.Log, d time.Duration) {
	l.HandOver(l.Change(func(f *cluster.File) { f.Retention = d }))
	l.Ledger = reload(t, l)
}

func TestAnotherRetentionRefusesNoNewUndatedJob(t *testing.T) {
	lengthy.Test(t)
	for _, retentions := range [][]time.Duration{{40 * time.Second, time.Hour}, {time.Hour, 40 * time.Second}, {40 * time.Second, time.Hour, 2 * time.Hour}} {
		l := logWithRetention(t, retentions[0])
		busyFor(l, 40)
		l.Age(2 * wire.TracedFor)
		for _, d := range retentions[1:] {
			changeRetention(t, l, d)
			for _, wait := range []time.Duration{0, 5 * time.Second, time.Minute, 10 * time.Minute} {
				l.Age(wait)
				pay(t, l, fmt.Sprint(retentions, d, wait), waited(l, 0), "applied")
			}
		}
	}
}

// The repeat's call began within the old retention, and its request arrives at every moment after the change.
func TestAnotherRetentionPaysNoWaitingRepeat(t *testing.T) {
	for _, next := range []time.Duration{time.Second, time.Hour} {
		l := logWithRetention(t, 5*time.Minute)
		pay(t, l, "a", waited(l, 0), "applied")
		l.Age(5 * time.Minute)
		began := l.Now
		if next == time.Hour {
			l.Age(2 * wire.OnceWindow) // so that the id has lapsed by then
		}
		changeRetention(t, l, next)
		for range 20 {
			l.Age(10 * time.Second)
			if ask(l, payment(1, "a", waited(l, time.Duration(l.Now-began)))) == "applied" {
				t.Fatalf("with a retention of %v, the job is paid twice after %v", next, time.Duration(l.Now-began))
			}
		}
	}
}
