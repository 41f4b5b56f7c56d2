package ledger_test

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// reload returns the ledger that a checkpoint of l gives.
func reload(t *testing.T, l *lt.Log) *ledger.Ledger {
	t.Helper()
	loader := ledger.NewLoader(l.File, l.Shard)
	err := l.Ledger.Save(loader.Add)
	loaded, incomplete := loader.Ledger()
	if err != nil || incomplete != nil {
		t.Fatal(err, incomplete)
	}
	return loaded
}

func TestRulesNeverFall(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 1)
	l.Rules = 2
	l.Append(wire.Body{})
	l.Undo()
	l.Rules = 1
	l.Stamp() // a raise that was never certified does not count
	l.Rules = 2
	l.Stamp()
	l.Rules = 1
	for _, l.Ledger = range []*ledger.Ledger{l.Ledger, reload(t, l)} {
		if _, err := l.Try(wire.Body{}); !errors.Is(err, ledger.ErrRules) || l.Ledger.Rules() != 2 {
			t.Errorf("under rules %d, a batch of rules 1: %v", l.Ledger.Rules(), err)
		}
	}
}
