package witness

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A batch that is undone and replayed again is cut off by the next write, and only then written again.
func TestAWriteDoesNotSaveABatchThatWasUndoneDuringIt(t *testing.T) {
	for _, undone := range []bool{false, true} {
		w := &Witness{Replica: &replica.Replica{Ledger: ledger.New(cluster.Generate(1, 3, 1, 1).File, 0)}}
		b := new(pending)
		b.Position = wire.Position{Epoch: 1, Index: 1}
		w.disk.ahead, w.disk.writing = b, &write{ahead: b}
		if undone {
			w.endAhead(b, false)
			w.disk.ahead = b
		}
		w.endAhead(b, true)
		if saves := w.disk.limit == 1 || w.disk.next.tip == b.Position; saves == undone {
			t.Errorf("undone: %v, but the write counts as saving the batch: %v", undone, saves)
		}
	}
}
