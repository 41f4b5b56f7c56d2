package ledger_test

import (
	"fmt"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAnExpiryEndsOnlySoManyTicketsInOneBatch(t *testing.T) {
	const each, perBatch = 10_000, 8192
	for rules, want := range map[uint16][]int{1: {0}, 2: {2*each - perBatch, 2*each - 2*perBatch, 0}} {
		l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
		var silent []wire.Silent
		for short := range wire.ShortID(2) {
			var ops []wire.Op
			for i := range uint64(each) {
				ops = append(ops, lt.Acquire(i+1, lock.Exclusive, fmt.Sprint(short, "/", i)))
			}
			c := l.Worker(short + 1)
			l.Stamp(c.Frame(ops...))
			silent = append(silent, wire.Silent{Session: c.ID, Renewed: c.Last.Number})
		}
		for i, left := range want {
			body := wire.Body{Notices: []wire.Notice{l.Notice(0, silent...), l.Notice(1, silent...)}}
			loaded, err := load(l.File, l.Shard, save(t, l.Ledger))
			if err != nil {
				t.Fatal(err)
			}
			if i == 1 { // and the next goes on from where this has stopped
				l.Append(body)
				l.Undo()
			}
			b := l.Append(body)
			if _, err := loaded.Replay(&b.Header, &b.Body); err != nil {
				t.Fatalf("rules %d: batch %d has another result after an undo than after a snapshot: %v", rules, i, err)
			}
			if got := l.Ledger.Open(silent[0].Session) + l.Ledger.Open(silent[1].Session); got != left || (len(b.Result.Expiring) == 2) != (left > 0) {
				t.Fatalf("rules %d: batch %d leaves %d tickets, want %d; expiring: %v", rules, i, got, left, b.Result.Expiring)
			}
		}
	}
}
