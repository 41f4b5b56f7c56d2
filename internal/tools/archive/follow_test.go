package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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

func bytesIn(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

// copyGrowingLog archives a log that grows by 60 kB a batch as it is read, with a state of 3 MB. It returns the most that the disk held.
func copyGrowingLog(t *testing.T, size int64, batches uint64) (*Archive, *copier, int64) {
	t.Helper()
	d := followtest.NewDisk(t)
	k, err := Keep(t.TempDir(), d.File)
	check(t, err)
	t.Cleanup(func() { k.Close() })
	var peak atomic.Int64
	puts, worker := uint64(0), d.Worker(2)
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 60000)
	d.Show()
	d.Asked = func(m wire.Message) {
		peak.Store(max(peak.Load(), bytesIn(k.dir)))
		if fetch, ok := m.(*wire.Fetch); !ok || fetch.From <= d.Ledger.Tip().Index {
			return
		}
		for range 4 {
			puts++
			_, _ = noise.Read(value) // which no compression shortens
			d.Stamp(worker.Frame(lt.Acquire(puts, lock.Exclusive, fmt.Sprint(puts%50)), lt.Commit(puts, string(value))))
			if worker.Acked = puts; puts%37 == 0 {
				d.Checkpoint()
			}
		}
		d.Show()
	}
	followtest.Serve(t, 3, d)
	w, err := k.writer(0)
	check(t, err)
	c := &copier{Writer: w, witnesses: follow.Connect(d.Client(cluster.Reader, 0), 0), limits: Limits{Size: size}, log: slog.Default()}
	defer c.witnesses.Close()
	check(t, c.beginRun(wire.Position{}, 0))
	check(t, c.copyLog(t.Context(), batches))
	check(t, c.Flush())
	return k.Archive, c, peak.Load()
}

func TestTheDiskNeverHoldsMoreThanTheSize(t *testing.T) {
	const size, batches = 20 << 20, 700
	a, c, peak := copyGrowingLog(t, size, batches)
	if listed, held := sizeOf(c.runs), bytesIn(a.dir); peak > size || held < size/2 || held > listed+64<<10 {
		t.Errorf("it took up to %d bytes of %d, and now has %d, of which it counts %d", peak, size, held, listed)
	}
	if first, last := replayed(t, a); len(c.runs) != 1 || first == 1 || last < batches {
		t.Errorf("it has batches %d to %d in %d runs", first, last, len(c.runs))
	}
}

func TestASizeOfLessThanTwoStatesIsHonoured(t *testing.T) {
	const size = 5 << 20
	_, _, peak := copyGrowingLog(t, size, 200)
	knownbug.Shows(t, "archive-passes-its-size", peak > size, fmt.Sprintf("the archive took %d bytes of %d", peak, size))
}

func TestAnArchiveThatIsOftenRestartedStillDropsOldLog(t *testing.T) {
	d := followtest.NewDisk(t)
	d.Show()
	followtest.Serve(t, 3, d)
	k, err := Keep(t.TempDir(), d.File)
	check(t, err)
	defer k.Close()
	for round := range wire.ShortID(6) {
		d.Put(2+round, "a", "1")
		d.Checkpoint()
		certified := d.Ledger.Tip().Index
		d.Stamp()
		d.Show()
		w, err := k.writer(0)
		check(t, err)
		c := &copier{Writer: w, witnesses: follow.Connect(d.Client(cluster.Reader, 0), 0), limits: Limits{Size: 1}, log: slog.Default()}
		check(t, c.start())
		if !c.begun() {
			check(t, c.beginRun(wire.Position{}, 0))
		}
		check(t, errors.Join(c.copyLog(t.Context(), certified), c.Flush()))
		c.witnesses.Close()
	}
	states, err := k.list(0, filesState)
	check(t, err)
	if first, last := replayed(t, k.Archive); last-first > 6 || len(states) > 2 {
		t.Errorf("it has batches %d to %d, and the states %v", first, last, states)
	}
}

func TestTheStateThatAnAuditLeftDoesNotStayBeyondTheSize(t *testing.T) {
	d := followtest.NewDisk(t)
	k, err := Keep(t.TempDir(), d.File)
	check(t, err)
	defer k.Close()
	w, err := k.writer(0)
	check(t, err)
	_, err = w.write("resume", kindState, d.Ledger.Save)
	check(t, err)
	check(t, (&copier{Writer: w, limits: Limits{Size: 1}, log: slog.Default()}).start())
	if held := bytesIn(k.path(0, "resume")); held > 0 {
		t.Errorf("%d bytes are not counted", held)
	}
}

func TestANewArchiveSavesItsFirstLogAtOnce(t *testing.T) {
	d := followtest.NewDisk(t)
	d.Put(2, "a", "1")
	certified := d.Ledger.Tip().Index
	d.Stamp()
	d.Show()
	followtest.Serve(t, 3, d)
	k, err := Keep(t.TempDir(), d.File)
	check(t, err)
	defer k.Close()
	w, err := k.writer(0)
	check(t, err)
	c := &copier{Writer: w, witnesses: follow.Connect(d.Client(cluster.Reader, 0), 0), log: slog.Default()}
	defer c.witnesses.Close()
	check(t, errors.Join(c.begin(t.Context()), c.copyLog(t.Context(), certified)))
	if _, last := replayed(t, k.Archive); last != certified {
		t.Errorf("a reader gets the batches up to %d of %d", last, certified)
	}
}

func TestAnArchiveThatIsBehindSkipsLogOnlyWithoutABook(t *testing.T) {
	for books, needs := range map[int]func(uint16) uint64{1: func(uint16) uint64 { return math.MaxUint64 }, 0: nil} {
		d := followtest.NewDisk(t)
		d.Put(2, "a", "1")
		early := d.Ledger.Tip().Index
		d.Put(3, "a", "2")
		d.Checkpoint()
		d.Stamp()
		d.Show()
		followtest.Serve(t, 3, d)
		k, err := Keep(t.TempDir(), d.File)
		check(t, err)
		defer k.Close()
		w, err := k.writer(0)
		check(t, err)
		c := &copier{Writer: w, witnesses: follow.Connect(d.Client(cluster.Reader, 0), 0), limits: Limits{Size: 1, Needs: needs}, log: slog.Default()}
		defer c.witnesses.Close()
		check(t, errors.Join(c.beginRun(wire.Position{}, 0), c.add(followtest.Stretch(d.Log, 1, int(early))), c.Flush(), c.tend(t.Context())))
		if skipped := c.tip.Index > early; skipped != (books == 0) {
			t.Errorf("with %d books it goes on after batch %d, and had %d", books, c.tip.Index, early)
		}
	}
}

func TestAnArchiveThatIsTooOldForTheRulesStopsAndSaysSo(t *testing.T) {
	d := followtest.NewDisk(t)
	d.Show()
	old := d.Client(cluster.Reader, 0)
	d.Fixture = d.Under(cluster.KnownRules + 1)
	followtest.Serve(t, 3, d)
	k, err := Keep(t.TempDir(), old.File)
	check(t, err)
	defer k.Close()
	w, err := k.writer(0)
	check(t, err)
	c := &copier{Writer: w, witnesses: follow.Connect(old, 0), log: slog.Default()}
	defer c.witnesses.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := errors.Join(c.beginRun(wire.Position{}, 0), c.follow(ctx)); !errors.Is(err, cluster.ErrLaterRelease) {
		t.Errorf("it ends with %v", err)
	}
}
