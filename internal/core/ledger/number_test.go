package ledger_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

func TestANumberMayHaveOneLineEndFromRules5(t *testing.T) {
	for value, isNumber := range map[string]bool{"100\n": true, "100\r\n": true, "100\n\n": false, "100\r": false, "100 \n": false, "\n100": false, "\n": false} {
		for _, rules := range []uint16{4, 5} {
			log := ledgertest.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
			holder, c := log.Worker(1), log.Worker(2)
			cited := log.Stamp(holder.Frame(
				ledgertest.Acquire(1, lock.Exclusive, "free"), ledgertest.Commit(1, value), ledgertest.Acquire(2, lock.Exclusive, "held"))).Header.Index
			log.Stamp(c.Frame(ledgertest.Add(1, cited, "free"), ledgertest.Add(2, cited, "held")))
			log.Stamp(holder.Frame(ledgertest.Commit(2, value)))
			want := value
			if isNumber && rules == 5 {
				want = "101"
			}
			wantValue(t, log.Ledger, "free", want)
			wantValue(t, log.Ledger, "held", want)
		}
	}
}
