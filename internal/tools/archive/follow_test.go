package archive

import (
	"log/slog"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestTheLogAndACheckpointAreCopiedWithoutAReplay(t *testing.T) {
	b := followtest.NewBank(t)
	d := b.Disks[0]
	d.Checkpoint()
	saved := d.Ledger.Tip().Index
	b.Put(0, 2, b.Names[0], "after")
	certified := d.Ledger.Tip().Index
	d.Stamp()
	b.Show()
	followtest.Serve(t, 3, b.Disks[:]...)
	keeper, err := Keep(t.TempDir(), b.File)
	check(t, err)
	defer keeper.Close()
	w, err := keeper.writer(0)
	check(t, err)
	c := &copier{Writer: w, witnesses: follow.Connect(b.Client(cluster.Reader, 0), 0), limits: Limits{Size: 1}, log: slog.Default()}
	defer c.witnesses.Close()
	check(t, c.begin(t.Context()))
	check(t, c.copyLog(t.Context(), certified))
	check(t, c.Flush())
	check(t, c.tend(t.Context()))
	if first, last := replayed(t, keeper.Archive); first != saved+1 || last != certified {
		t.Errorf("it has batches %d to %d, want those after %d up to %d", first, last, saved, certified)
	}
}
