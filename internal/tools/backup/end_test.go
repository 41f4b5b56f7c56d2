package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestNeitherAGapNorDamagePassesForTheEndOfAnArchive(t *testing.T) {
	d, dir := newJobLog(t), t.TempDir()
	d.Put(1, "in the backup", "v")
	d.backUp()
	keeper, err := archive.Keep(dir, d.File)
	check(t, err)
	defer keeper.Close()
	log, _, err := keeper.Resume(t.Context(), 0)
	check(t, err)
	add := func(first int) {
		check(t, log.Add(followtest.Stretch(d.Log, first, len(d.Batches)), d.Ledger))
		check(t, log.Flush())
	}
	refused := func(why string) {
		t.Helper()
		if _, err := OpenUntil(t.Context(), d.backup, dir, follow.Target{ToEnd: true}); err == nil || !strings.Contains(err.Error(), why) || !strings.Contains(err.Error(), "--cut ") {
			t.Errorf("got %v, want %q and a cut", err, why)
		}
	}
	check(t, log.Begin(ledger.New(d.File, 0)))
	add(1)
	last := len(d.Batches) + 1
	d.Put(2, "in the last file", "v")
	add(last)
	if b, err := OpenUntil(t.Context(), d.backup, dir, follow.Target{ToEnd: true}); err != nil || b.Records != 2 {
		t.Errorf("the whole archive gives %+v, %v", b, err)
	}

	d.Put(3, "in the gap", "v")
	check(t, log.Begin(d.Ledger))
	d.Stamp()
	add(len(d.Batches))
	refused("it has a gap there")

	damaged := filepath.Join(dir, "shard-0", fmt.Sprintf("log-%012d", last))
	check(t, os.Truncate(damaged, 40))
	refused(damaged)
}

func TestARestoreReadsTheLogThatAnOlderIndexLacks(t *testing.T) {
	d := newJobLog(t)
	d.Put(1, "in the backup", "v")
	d.backUp()
	log := followtest.Source{followtest.Stretch(d.Log, 1, len(d.Batches))}
	shape := archivetest.Shape{PerFile: 1, PerSpan: 9}
	dir := archivetest.Write(t, d.File, shape, log)
	index := filepath.Join(dir, "shard-0", "index")
	older, err := os.ReadFile(index)
	check(t, err)
	var files []string
	for n := range wire.ShortID(2) {
		first := len(d.Batches) + 1
		d.Put(2+n, fmt.Sprint("later ", n), "v")
		log, files = append(log, followtest.Stretch(d.Log, first, len(d.Batches))), append(files, filepath.Join(dir, "shard-0", fmt.Sprintf("log-%012d", first)))
	}
	archivetest.Extend(t, dir, d.File, shape, log)
	check(t, os.WriteFile(index, older, 0o600))
	if b, err := OpenUntil(t.Context(), d.backup, dir, follow.Target{ToEnd: true}); err != nil || b.Records != 3 {
		t.Errorf("the whole log gives %+v, %v", b, err)
	}
	for _, spoil := range []func() error{func() error { return os.Truncate(files[1], 40) }, func() error { return os.Remove(files[0]) }} {
		check(t, spoil())
		if b, err := OpenUntil(t.Context(), d.backup, dir, follow.Target{ToEnd: true}); err == nil || !strings.Contains(err.Error(), "--cut ") {
			t.Errorf("a copy that was cut off gives %+v, %v", b, err)
		}
	}
}

// The program of such a run may have written in the shard that ends first.
func TestTheLastCutDoubtsTheRunsAfterAnotherShardsEnd(t *testing.T) {
	bank := followtest.NewBank(t)
	d := &jobLog{Disk: bank.Disks[0], t: t, session: 10, moment: follow.Target{ToEnd: true}}
	bank.Show()
	for _, disk := range bank.Disks {
		disk.Checkpoint()
	}
	followtest.Serve(t, 3, bank.Disks[:]...)
	d.backup = backUpUnder(t, d.Disk, bank.File)
	var logs [2]followtest.Source
	wait := func() {
		now := max(d.Now, bank.Disks[1].Now) + int64(time.Second)
		for shard, disk := range bank.Disks {
			for _, at := range []int64{disk.Now, now} { // a stretch is certified when it is made
				disk.Wait(time.Duration(at - disk.Now))
				for batch := len(logs[shard]) + 1; batch <= len(disk.Batches); batch++ {
					logs[shard] = append(logs[shard], followtest.Stretch(disk.Log, batch, batch))
				}
			}
		}
	}
	early, late := "{"+bank.Names[0]+"}/early", "{"+bank.Names[0]+"}/late"
	done := byRun.DoneElsewhere()
	d.end(early, 0, done)
	wait()
	short := logs[1]
	wait()
	d.end(late, 0, done)
	wait()
	shape := archivetest.Shape{PerFile: 100, PerSpan: 1000}
	grown := archivetest.Write(t, d.File, shape, logs[0], logs[1])
	d.restore(grown, ended(early, 0, done), ended(late, 0, done))

	owners := d.restore(archivetest.Write(t, d.File, shape, logs[0], short), ended(early, 0, done), ended(late, 0, wire.Unclear))
	if want := []SilentJob{{ID: wire.OncePrefix + late, Unclear: true, Run: true, PastAnEnd: true}}; !slices.Equal(owners.Silent, want) || owners.OnceIDs != 2 {
		t.Errorf("of %d ids it lists %+v, want %+v", owners.OnceIDs, owners.Silent, want)
	}
	d.moment = follow.Target{Cut: owners.Cut}
	if sites := d.restore(grown, ended(early, 0, done), ended(late, 0, wire.Unclear)); sites.Sum != owners.Sum {
		t.Error("a site whose archive goes further gets another sum")
	}
}
