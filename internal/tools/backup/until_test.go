package backup

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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
	path := backUpUnder(t, d, &old)

	d.Put(2, "y", "v")
	d.Stamp()
	moment := follow.Target{Until: time.Unix(0, d.Now+1)}
	d.Wait(time.Minute)
	dir := archiveUnder(t, d, &old)

	if _, err := OpenUntil(t.Context(), path, dir, moment); err == nil {
		t.Error("an unknown coordinator's batches are taken")
	}
	if b, err := OpenUntil(t.Context(), path, dir, moment, &newest); err != nil || b.Records != 2 {
		t.Errorf("given the newest file: %+v, %v", b, err)
	}
	keeper, err := archive.Keep(dir, &newest)
	check(t, err)
	keeper.Close()
	if b, err := OpenUntil(t.Context(), path, dir, moment); err != nil || b.Records != 2 {
		t.Errorf("once the archive has been kept with the newest file: %+v, %v", b, err)
	}
}

func backUpUnder(t *testing.T, d *followtest.Disk, file *cluster.File) string {
	path := filepath.Join(t.TempDir(), "backup")
	w, err := Create(path, file)
	check(t, err)
	cut, err := follow.RecordCut(t.Context(), d.Client(cluster.Reader, 0), false, w)
	check(t, err)
	_, err = w.Commit(cut)
	check(t, err)
	return path
}

func archiveUnder(t *testing.T, d *followtest.Disk, file *cluster.File) string {
	dir := t.TempDir()
	keeper, err := archive.Keep(dir, file)
	check(t, err)
	log, _, err := keeper.Resume(t.Context(), 0)
	check(t, err)
	check(t, log.Begin(ledger.New(d.File, 0)))
	check(t, log.Add(followtest.Stretch(d.Log, 1, len(d.Batches)), d.Ledger))
	check(t, log.Flush())
	keeper.Close()
	return dir
}

func TestARestoreToACutKeepsLaterJobsStopped(t *testing.T) {
	d := followtest.NewDisk(t)
	issued, sessions := d.Now, wire.ShortID(10)
	end := func(id string, issued int64, memo wire.Memo) {
		op := lt.Acquire(1, lock.Exclusive, wire.OncePrefix+id)
		op.Terms, sessions = []wire.Terms{{Issued: issued}}, sessions+1
		d.Stamp(d.Worker(sessions).Frame(op, lt.Commit(1, string(memo[:]))))
	}
	paid, elsewhere := wire.NewMemo([]wire.Claim{{Name: []byte("x")}}, nil), wire.NewMemo(nil, nil).Done()
	end("before the cut", issued, paid)
	d.Show()
	d.Checkpoint()
	followtest.Serve(t, 3, d)
	path := backUpUnder(t, d, d.File)
	d.Put(2, "y", "v")
	d.Stamp()
	moment := follow.Target{Until: time.Unix(0, d.Now+1)}
	d.Wait(time.Minute)
	d.Age(d.File.Retention + 2*wire.OnceWindow)
	want := map[string]wire.Memo{"called off": wire.CallOff, "failed": paid.Failed(), "refused": paid.Refused(), "done elsewhere": elsewhere}
	for id, memo := range want {
		end(id, d.Now, memo)
	}
	end("too old", issued, paid)
	end("paid", d.Now, paid)
	d.Stamp()
	want["too old"], want["before the cut"], want["paid"] = wire.Unclear, paid, wire.Memo{}

	b, err := OpenUntil(t.Context(), path, archiveUnder(t, d, d.File), moment)
	check(t, err)
	l := b.emptyShard(d.File, 0)
	check(t, b.Each(l.Restore))
	l.EndRestore()
	for id, memo := range want {
		if got, _ := l.Memo([]byte(wire.OncePrefix + id)); got != memo {
			t.Errorf("%q has the memo %x, want %x", id, got, memo)
		}
	}
}
