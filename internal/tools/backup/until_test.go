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

// jobLog is a shard in which jobs end.
type jobLog struct {
	*followtest.Disk
	t       *testing.T
	session wire.ShortID
	backup  string
	moment  follow.Target
}

var onX = []wire.Claim{{Name: []byte("x")}}

var paid, elsewhere = wire.NewMemo(onX, wire.UnknownChanges(onX)), wire.NewMemo(nil, nil).Done()

var byRun = wire.NewMemo(onX, []byte("run"))

func newJobLog(t *testing.T) *jobLog { return &jobLog{Disk: followtest.NewDisk(t), t: t, session: 10} }

func (d *jobLog) end(id string, issued int64, memo wire.Memo) {
	op := lt.Acquire(1, lock.Exclusive, wire.OncePrefix+id)
	op.Terms, d.session = []wire.Terms{{Issued: issued}}, d.session+1
	d.Stamp(d.Worker(d.session).Frame(op, lt.Commit(1, string(memo[:]))))
}

func (d *jobLog) backUp() {
	d.Show()
	d.Checkpoint()
	followtest.Serve(d.t, 3, d.Disk)
	d.backup = backUpUnder(d.t, d.Disk, d.File)
}

func (d *jobLog) cut() {
	d.Put(2, "y", "v")
	d.Stamp()
	d.moment = follow.Target{Until: time.Unix(0, d.Now+1)}
	d.Wait(time.Minute)
}

func (d *jobLog) forget() { d.Age(d.File.Retention + 2*wire.OnceWindow) }

// restore goes to the cut, and checks that it keeps just these ids, each once.
func (d *jobLog) restore(archiveDir string, want ...ledger.EndedJob) *Backup {
	d.t.Helper()
	b, err := OpenUntil(d.t.Context(), d.backup, archiveDir, d.moment)
	check(d.t, err)
	var got []ledger.EndedJob
	check(d.t, b.Each(func(k *ledger.Kept) {
		if wire.IsOnce(k.Name) {
			got = append(got, k.EndedJob())
		}
	}))
	if len(got) != len(want) || b.OnceIDs != len(want) || slices.ContainsFunc(want, func(j ledger.EndedJob) bool { return !slices.Contains(got, j) }) {
		d.t.Errorf("it counts %d ids, and keeps\n%x, want\n%x", b.OnceIDs, got, want)
	}
	return b
}

func ended(id string, issued int64, memo wire.Memo) ledger.EndedJob {
	return ledger.NewEndedJob([]byte(wire.OncePrefix+id), memo, issued)
}

func TestARestoreToACutKeepsLaterJobsStopped(t *testing.T) {
	d := newJobLog(t)
	issued := d.Now
	d.end("before the cut", issued, paid)
	d.backUp()
	d.cut()
	d.forget()
	want := []ledger.EndedJob{ended("before the cut", issued, paid), ended("too old", issued, wire.Unclear)}
	for id, memo := range map[string]wire.Memo{
		"called off": wire.CallOff, "failed": paid.Failed(), "refused": paid.Refused(), "done elsewhere": elsewhere,
		"done elsewhere under a lock": paid.DoneElsewhere(), "the mark of a start": wire.NewMemo(nil, []byte("run")).DoneElsewhere(),
	} {
		want = append(want, ended(id, d.Now, memo))
		d.end(id, d.Now, memo)
	}
	for id, memo := range map[string]wire.Memo{"a run": byRun.DoneElsewhere(), "a run of 0.5.0": byRun} {
		want = append(want, ended(id, d.Now, wire.Unclear))
		d.end(id, d.Now, memo)
	}
	d.end("too old", issued, paid)
	d.end("before the cut", issued, paid)
	d.end("paid", d.Now, paid)
	d.Stamp()
	d.restore(archiveUnder(t, d.Disk, d.File), want...)
}

func TestARestoreDoubtsAndListsOnlyTheRunsAfterItsCut(t *testing.T) {
	d := newJobLog(t)
	d.end("before", 0, byRun.DoneElsewhere())
	d.backUp()
	d.cut()
	d.end("after", 0, byRun.DoneElsewhere())
	d.forget() // which keeps both undated ids for another retention
	d.Stamp()
	b := d.restore(archiveUnder(t, d.Disk, d.File), ended("before", 0, byRun.DoneElsewhere()), ended("after", 0, wire.Unclear))
	if want := []SilentJob{{ID: wire.OncePrefix + "after", Unclear: true, Run: true}}; !slices.Equal(b.Silent, want) {
		t.Errorf("it lists %+v, want %+v", b.Silent, want)
	}
}

func TestAnIDThatARestoreKeepsIsNotTheFirstWriteDropped(t *testing.T) {
	d := newJobLog(t)
	issued := d.Now
	d.backUp()
	d.cut()
	d.end("called off", issued, wire.CallOff)
	d.end("paid", issued, paid)
	d.Stamp()
	b := d.restore(archiveUnder(t, d.Disk, d.File), ended("called off", issued, wire.CallOff))
	if dropped := b.Edges[0].Dropped; dropped == nil || dropped.Name != wire.OncePrefix+"paid" {
		t.Errorf("the first write dropped is %+v", dropped)
	}
}

func TestARestoreToACutStopsEachJobOfAnIDThatCameAgain(t *testing.T) {
	d := newJobLog(t)
	first := d.Now
	d.end("paid before the cut", first, paid)
	d.backUp()
	d.cut()
	d.end("paid later", first, wire.CallOff)
	d.end("twice", first, wire.CallOff)
	d.forget()
	second := d.Now
	d.end("paid before the cut", second, wire.CallOff)
	d.end("paid later", second, paid)
	d.end("twice", second, wire.CallOff)
	d.Stamp()
	d.restore(archiveUnder(t, d.Disk, d.File),
		ended("paid before the cut", second, wire.Unclear), ended("paid later", second, wire.Unclear), ended("twice", second, wire.CallOff))
}

func TestARestoreToACutReadsOnPastGapsAndDamage(t *testing.T) {
	d, dir := newJobLog(t), t.TempDir()
	issued := d.Now
	d.end("before the cut", issued, elsewhere)
	d.backUp()
	d.cut()
	keeper, err := archive.Keep(dir, d.File)
	check(t, err)
	defer keeper.Close()
	log, _, err := keeper.Resume(t.Context(), 0)
	check(t, err)
	check(t, log.Begin(ledger.New(d.File, 0)))
	check(t, log.Add(followtest.Stretch(d.Log, 1, len(d.Batches)), d.Ledger))
	run := func(id string) (logFile string) {
		d.Stamp()
		check(t, log.Begin(d.Ledger))
		first := len(d.Batches) + 1
		d.end(id, issued, wire.CallOff)
		check(t, log.Add(followtest.Stretch(d.Log, first, len(d.Batches)), d.Ledger))
		check(t, log.Flush())
		return filepath.Join(dir, "shard-0", fmt.Sprintf("log-%012d", first))
	}
	d.end("in the gap", issued, wire.CallOff)
	d.end("paid in the gap", issued, paid)
	d.end("done on no witness's word", issued, elsewhere)
	damaged := run("after the gap")
	run("at the end")
	want := []ledger.EndedJob{ended("before the cut", issued, elsewhere), ended("done on no witness's word", issued, wire.Unclear)}
	for _, id := range []string{"in the gap", "after the gap", "at the end"} {
		want = append(want, ended(id, issued, wire.CallOff))
	}
	if b := d.restore(dir, want...); len(b.Unread) != 2 {
		t.Errorf("of two gaps, it reports %v", b.Unread)
	}
	check(t, os.Truncate(damaged, 40))
	if b := d.restore(dir, want...); !strings.Contains(fmt.Sprint(b.Unread), damaged) {
		t.Errorf("of a damaged file, it reports %v", b.Unread)
	}
}

func TestARestoreHasTheRulesThatItsBackupOrItsArchiveHasReached(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1).Under(0) // as 0.5.0 wrote it, which reads no file that names any
	followtest.Place(t, x)
	d := &followtest.Disk{Log: lt.NewUnder(t, x, 0, cluster.EarliestRules)}
	d.Put(1, "x", "v")
	d.Show()
	d.Checkpoint()
	followtest.Serve(t, 3, d)
	path, raised := backUpUnder(t, d, d.File), x.Change(func(f *cluster.File) { f.Rules = cluster.KnownRules }).File
	d.Put(2, "y", "v")

	alone, err := Open(path)
	check(t, err)
	replayed, err := OpenUntil(t.Context(), path, archiveUnder(t, d, raised), follow.Target{ToEnd: true})
	check(t, err)
	for b, want := range map[*Backup]uint16{alone: 0, replayed: cluster.KnownRules} {
		f := &cluster.File{Rules: cluster.EarliestRules}
		if check(t, b.Succeed(f, 0)); f.Rules != want {
			t.Errorf("with %d records, the new file names rules %d, not %d", b.Records, f.Rules, want)
		}
	}
}
