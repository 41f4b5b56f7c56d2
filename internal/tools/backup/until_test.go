package backup

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestARestoreGoesByTheNewestClusterFile(t *testing.T) {
	d := followtest.NewDisk(t)
	d.Put(1, "x", "v")
	d.Show()
	d.Checkpoint()
	followtest.Serve(t, 3, d)
	// The backup's file lacks the coordinator that leads.
	newest, old := *d.File, *d.File
	newest.Version++
	newest.Sign(d.Owner)
	old.Coordinators = slices.Clone(old.Coordinators)
	old.Coordinators[0].Key = d.Client(cluster.Worker, 1).Credential.Key
	old.Sign(d.Owner)
	path, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	w, err := Create(path, &old)
	check(t, err)
	cut, err := follow.RecordCut(t.Context(), d.Client(cluster.Reader, 0), false, w)
	check(t, err)
	_, err = w.Commit(cut)
	check(t, err)

	d.Put(2, "y", "v")
	d.Stamp()
	moment := follow.Target{Until: time.Unix(0, d.Now+1)}
	d.Wait(time.Minute)
	keeper, err := archive.Keep(dir, &old)
	check(t, err)
	log, _, err := keeper.Resume(t.Context(), 0)
	check(t, err)
	check(t, log.Begin(ledger.New(d.File, 0)))
	check(t, log.Add(followtest.Stretch(d.Log, 1, len(d.Batches)), d.Ledger))
	check(t, log.Flush())
	keeper.Close()

	if _, err := OpenUntil(t.Context(), path, dir, moment); err == nil {
		t.Error("an unknown coordinator's batches are taken")
	}
	if b, err := OpenUntil(t.Context(), path, dir, moment, &newest); err != nil || b.Records != 2 {
		t.Errorf("given the newest file: %+v, %v", b, err)
	}
	keeper, err = archive.Keep(dir, &newest)
	check(t, err)
	keeper.Close()
	if b, err := OpenUntil(t.Context(), path, dir, moment); err != nil || b.Records != 2 {
		t.Errorf("once the archive has been kept with the newest file: %+v, %v", b, err)
	}
}
