package replica_test

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// installer is a standby that does its work at once.
type installer struct{ standby }

func (*installer) Go(work, done func())                             { work(); done() }
func (*installer) MaySave(int64) bool                               { return true }
func (*installer) MaySupplement() bool                              { return true }
func (*installer) Commit(w core.StateWriter, _ uint64) func() error { return w.Install }

// No time passes, so the usual rate allows next to nothing.
func TestACheckpointKeepsPaceWithTheLog(t *testing.T) {
	disk, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	r, err := replica.Load(replica.Config{Member: cluster.Generate(1, 3, 1, 1).Witness(0), Store: disk})
	if err != nil {
		t.Fatal(err)
	}
	r.Ledger = ledger.Restored(r.File, 0)
	for i := range 10 << 6 { // 10 MiB
		r.Ledger.Restore(&ledger.Kept{Name: fmt.Append(nil, i), Value: make([]byte, 16<<10), Version: 1})
	}
	s := new(installer)
	r.Attach(s, s)
	r.Grew(int(r.CheckpointAfter))
	for halves := range 3 {
		for range 100 {
			r.Step()
		}
		if index, _ := disk.Checkpoint(); (index != 0) != (halves == 2) {
			t.Fatalf("after %d KiB of log, the checkpoint is of batch %d", 3*halves<<9, index)
		}
		r.Grew(3 << 19)
	}
}

type lateRecorder struct{ ledger.Recorder }

func (lateRecorder) Congested() bool { return true }

// The change feed drops no page, so only this bounds its memory.
func TestBatchesWaitForARecorderThatIsBehind(t *testing.T) {
	disk, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	r, err := replica.Load(replica.Config{Member: cluster.Generate(1, 3, 1, 1).Witness(0), Store: disk})
	if err != nil || r.Congested() {
		t.Fatal("a new replica fails or is congested:", err)
	}
	if r.Recorder = (lateRecorder{}); !r.Congested() {
		t.Error("it takes more batches")
	}
}
