package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func TestAFileThatFailsLeavesNoHole(t *testing.T) {
	w, l := spanned(t)
	l.Stamp()
	l.Stamp()
	obstacle := w.a.path(0, logName(15))
	check(t, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
	if err := errors.Join(w.add(followtest.Stretch(l, 15, 15)), w.Flush()); err == nil {
		t.Fatal("the file was saved")
	}
	check(t, os.RemoveAll(obstacle))
	_ = errors.Join(w.add(followtest.Stretch(l, 16, 16)), w.Flush()) // as a keeper does when it is stopped
	if first, last := replayed(t, w.a); first != 1 || last != 14 {
		t.Errorf("it has batches %d to %d", first, last)
	}
}

func TestAHalfMadeArchiveIsFinished(t *testing.T) {
	dir, file := t.TempDir(), cluster.Generate(1, 3, 1, 2).File
	check(t, os.Mkdir(filepath.Join(dir, "shard-0"), 0o700))
	keeper, err := Keep(dir, file)
	check(t, err)
	keeper.Close()

	w, _ := spanned(t)
	check(t, os.Remove(filepath.Join(w.a.dir, cluster.FileName)))
	if _, err := Keep(w.a.dir, w.a.file); err == nil || errors.Is(err, ErrKept) {
		t.Errorf("an archive with log and no cluster file gave %v", err)
	}
}

func TestKeepPassesASpanWithoutATime(t *testing.T) {
	w, l := spanned(t)
	for range 2 { // a run that a crash has left empty, and the one after the gap
		l.Stamp()
		check(t, w.Begin(l.Ledger))
	}
	l.Stamp()
	check(t, errors.Join(w.add(followtest.Stretch(l, 17, 17)), w.Flush()))
	old := time.Now().Add(-time.Hour)
	for i := range w.runs[0].Spans {
		w.runs[0].Spans[i].Time = old
	}
	w.runs[0].Spans[1].Time, w.runs[0].Time, w.span().Time = time.Time{}, old, old
	check(t, w.rotate(Limits{Keep: time.Minute}))
	if first, last := replayed(t, w.a); first != 17 || last != 17 || len(w.runs) != 1 {
		t.Errorf("it has batches %d to %d in %d runs", first, last, len(w.runs))
	}
}

func TestAReaderGoesOnPastWhatRotationTakes(t *testing.T) {
	w, _ := spanned(t)
	walked, err := follow.Scope{File: w.a.file, Archive: w.a, Begin: func(*ledger.Ledger) {
		check(t, w.rotate(Limits{Size: 1}))
	}}.Steps(t.Context(), 0, func(*follow.Step) error { return nil })
	if err != nil || len(walked.Runs) != 1 || walked.Runs[0].First != 13 || walked.Runs[0].Last != 14 {
		t.Errorf("it read %v: %v", walked.Runs, err)
	}
}

// keeping follows the cluster until the test ends, and returns a wait for its archive to change.
func keeping(t *testing.T, k *Keeper, member *cluster.Member, limits Limits) (await func(what string, done func([]run) bool)) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- k.Follow(ctx, member, limits, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { cancel(); check(t, <-ended) })
	return func(what string, done func([]run) bool) {
		t.Helper()
		for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			if runs, err := k.index(0); err == nil && len(runs) > 0 && done(runs) {
				return
			} else if len(ended) > 0 || time.Since(start) > 20*time.Second {
				t.Fatalf("waited in vain for %s; it has %+v, and has ended: %v", what, runs, len(ended) > 0)
			}
		}
	}
}

func TestLimitsApplyBeforeAnyLogComes(t *testing.T) {
	w, l := spanned(t)
	await := keeping(t, &Keeper{Archive: w.a}, l.Client(cluster.Reader, 0), Limits{Size: 1})
	await("the old spans to go", func(runs []run) bool { return runs[0].Base == 12 })
}

func TestAnOutageIsWaitedOutAndHidesNoLog(t *testing.T) {
	usual := fileAge
	t.Cleanup(func() { fileAge = usual })
	fileAge = 200 * time.Millisecond
	d := followtest.NewDisk(t)
	d.Put(2, "a", "1")
	certified := d.Ledger.Tip().Index
	d.Stamp()
	d.Show()
	var asked atomic.Int64
	d.Troubles = func(int, wire.Message) followtest.Trouble { return followtest.Trouble{Away: asked.Add(1) < 10} }
	followtest.Serve(t, 3, d)
	k, err := Keep(t.TempDir(), d.File)
	check(t, err)
	t.Cleanup(k.Close)
	keeping(t, k, d.Client(cluster.Reader, 0), Limits{})("the log to be saved", func(runs []run) bool { return runs[0].Last == certified })
}

func TestAnArchiveThatIsBehindKeepsToItsLimits(t *testing.T) {
	for name, limits := range map[string]Limits{"size": {Size: 1}, "age": {Keep: time.Nanosecond}} {
		t.Run(name, func(t *testing.T) {
			d := followtest.NewDisk(t)
			k, err := Keep(t.TempDir(), d.File)
			check(t, err)
			defer k.Close()
			w, err := k.writer(0)
			check(t, err)
			check(t, errors.Join(w.Begin(ledger.New(d.File, 0)), w.add(followtest.Stretch(d.Log, 1, 2)), w.Flush()))
			w.span().Time = w.time.Add(-2 * spanAge)
			d.Put(2, "a", "1")
			d.Checkpoint()
			ahead := d.Ledger.Tip().Index
			d.Put(3, "a", "2")
			d.Stamp()
			d.Show()
			// A busy witness has a later checkpoint by the time that the archive has passed this one.
			d.Asked = func(m wire.Message) {
				if _, passed := m.(*wire.FetchTimes); passed {
					d.Checkpoint()
				}
			}
			followtest.Serve(t, 3, d)
			c := &copier{Writer: w, witnesses: follow.Connect(d.Client(cluster.Reader, 0), 0), limits: limits, log: slog.Default()}
			defer c.witnesses.Close()
			check(t, errors.Join(c.tend(t.Context()), c.copyLog(t.Context(), ahead+1)))
			check(t, errors.Join(c.Flush(), c.tend(t.Context())))
			if c.span().Base != ahead || limits.Size > 0 && len(c.runs)+len(c.run().Spans) > 2 {
				t.Errorf("it has %+v, and the checkpoint was at %d", c.runs, ahead)
			}
			if _, last := replayed(t, k.Archive); last != ahead+1 {
				t.Errorf("it replays up to %d", last)
			}
		})
	}
}
