package follow_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// Both logs grow while the cut is taken, and in each batch a worker cites one that the other shard has yet to make.
func TestAWorkerThatKeepsCitingAheadFailsNoCut(t *testing.T) {
	t.Parallel()
	for _, cites := range []bool{false, true} {
		b := followtest.NewBank(t)
		for shard, d := range b.Disks {
			worker := d.Open(7, b.Client(cluster.Worker, 1))
			d.Asked = func(m wire.Message) {
				if _, ok := m.(*wire.FetchVoucher); !ok {
					return
				}
				var ops []wire.Op
				if cites {
					ops = append(ops, wire.Op{Verb: wire.Cite, Shard: uint16(1 - shard), Number: d.Ledger.Tip().Index + 2})
				}
				d.Stamp(worker.Frame(ops...))
				d.Show()
			}
		}
		b.Show()
		followtest.Serve(t, 3, b.Disks[:]...)
		if _, err := follow.TakeCut(t.Context(), b.Client(cluster.Reader, 0), false); err != nil {
			t.Errorf("with cites %v: %v", cites, err)
		}
	}
}
