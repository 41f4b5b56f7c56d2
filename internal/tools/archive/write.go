package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

const (
	fileBytes = 64 << 20
	// A quiet cluster gets a new state this often, so that its old log can be dropped.
	spanAge = 24 * time.Hour
)

// fileAge is how long a file stays open. A crash loses that one at most, and the witnesses keep the log for far longer.
var fileAge = 30 * time.Second

// ErrKept means that an archive has a keeper already.
var ErrKept = errors.New("another process is adding to it")

// Keeper is the one process that adds to an archive.
type Keeper struct {
	*Archive
	lock *flock.Flock

	mu    sync.Mutex
	saved uint32 // the version of the archive's cluster file, or less
	grown chan struct{}
}

// Keep opens an archive for writing, and creates it in a new or empty directory.
func Keep(dir string, file *cluster.File) (*Keeper, error) {
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	k := &Keeper{Archive: &Archive{dir: dir, file: file}, lock: flock.New(filepath.Join(dir, lockName)), grown: make(chan struct{})}
	blank, err := k.blank()
	if err != nil {
		return nil, err
	}
	if blank {
		if err := k.create(); err != nil {
			return nil, err
		}
	} else if _, err = Open(dir, file); err == nil {
		_, err = k.index(0) // a profile has a cluster file too
	}
	if err != nil {
		return nil, fmt.Errorf("%w; a new archive needs an empty directory", err)
	}
	if ok, err := k.takeLock(); err != nil {
		return nil, err
	} else if !ok {
		return nil, fmt.Errorf("%s: %w", dir, ErrKept)
	}
	if err := k.refresh(file); err != nil {
		k.Close()
		return nil, err
	}
	return k, nil
}

// refresh keeps the archive's copy of the cluster file as new as this one, so that it names each signer in the log.
func (k *Keeper) refresh(file *cluster.File) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if file.Version <= k.saved {
		return nil
	}
	path := filepath.Join(k.dir, cluster.FileName)
	own, err := profiles.Load(path)
	if err == nil && own.Version < file.Version {
		err = profiles.Save(file, path)
	}
	if err == nil {
		k.saved = file.Version
	}
	return err
}

// Reader returns the archive under the newest cluster file that its keeper has saved.
func (k *Keeper) Reader() (*Archive, error) {
	own, err := profiles.Load(filepath.Join(k.dir, cluster.FileName))
	if err != nil {
		return nil, err
	}
	return &Archive{dir: k.dir, file: k.file.NewestOf([]*cluster.File{own})}, nil
}

// blank reports whether the directory has nothing, or only what a create that failed has left.
func (k *Keeper) blank() (blank bool, _ error) {
	left := regexp.MustCompile(`^(\.|shard-[0-9]+(/index)?)$`)
	blank = true
	err := fs.WalkDir(os.DirFS(k.dir), ".", func(path string, e fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case e.IsDir() && (path == "lost+found" || durable.IsScratch(e.Name())):
			return fs.SkipDir
		case !left.MatchString(path):
			blank = false
			return fs.SkipAll
		}
		return nil
	})
	return blank, err
}

func (k *Keeper) create() error {
	for shard := range uint16(len(k.file.Shards)) {
		if err := durable.MakeDir(k.path(shard, "")); err != nil {
			return err
		}
		if err := (&Writer{a: k.Archive, shard: shard}).saveIndex(); err != nil {
			return err
		}
	}
	return profiles.Save(k.file, filepath.Join(k.dir, cluster.FileName))
}

// Close lets another process keep the archive.
func (k *Keeper) Close() { k.lock.Close() }

// Writer adds to one shard's log.
type Writer struct {
	a      *Archive
	keeper *Keeper
	shard  uint16
	runs   []run
	tip    wire.Position // the last batch added
	time   time.Time     // likewise

	open   *pack.Writer
	first  uint64 // of the open file
	jobs   []uint64
	opened time.Time
	// taken is the log that the newest span took over from the one before.
	taken int64
	// plain is the log that this process has added to the newest span, before its compression.
	plain int64
	// thinned are the states that the index no longer lists.
	thinned []uint64
	// held is set if the last rotation has left log beyond the limits, for the book.
	held bool
	// failed is why a file was lost. The tip is then beyond the archive's end, so nothing more may be added.
	failed error
}

func (k *Keeper) writer(shard uint16) (*Writer, error) {
	runs, err := k.index(shard)
	w := &Writer{a: k.Archive, keeper: k, shard: shard, runs: runs}
	if err == nil && w.begun() {
		w.tip = wire.Position{Index: w.run().Last, Hash: w.run().Hash}
	}
	return w, err
}

func (w *Writer) begun() bool { return len(w.runs) > 0 && w.run().Format != 0 }
func (w *Writer) run() *run   { return &w.runs[len(w.runs)-1] }
func (w *Writer) span() *span { return &w.run().Spans[len(w.run().Spans)-1] }

// resumeName is the file with the state that Save was last given.
const resumeName = "resume"

// Resume returns a shard's writer, and its state at the end of the archive, or
// nil if the archive has nothing of it yet.
func (k *Keeper) Resume(ctx context.Context, shard uint16) (*Writer, *ledger.Ledger, error) {
	w, err := k.writer(shard)
	if err != nil || !w.begun() {
		return w, nil, err
	}
	l, err := k.state(shard, resumeName)
	if err != nil || l.Tip().Index < w.span().Base || l.Tip().Index > w.tip.Index {
		if l, err = k.base(shard, w.span().Base); err != nil {
			return nil, nil, err
		}
	}
	source := &reader{Archive: k.Archive, shard: shard, at: l.Tip().Index, last: w.tip.Index}
	defer source.close()
	replay := follow.NewReplay(ctx, k.file, shard, l, source)
	defer replay.Close()
	return w, l, replay.To(w.tip.Index)
}

// Begin starts a new run from l: the first, or one after a gap.
func (w *Writer) Begin(l *ledger.Ledger) (err error) {
	var size int64
	if base := l.Tip().Index; base > 0 {
		if size, err = w.write(stateName(base), kindState, l.Save); err != nil {
			return err
		}
	}
	return w.beginRun(l.Tip(), size)
}

// beginRun follows the saving of its state.
func (w *Writer) beginRun(base wire.Position, stateBytes int64) error {
	if err := w.Flush(); err != nil {
		return err
	}
	w.runs, w.tip = append(w.runs, run{Base: base.Index, Last: base.Index, Format: pack.Version, Hash: base.Hash}), base
	w.beginSpan(base.Index, stateBytes)
	return w.saveIndex()
}

func (w *Writer) beginSpan(base uint64, stateBytes int64) {
	w.run().Spans = append(w.run().Spans, span{Base: base, StateBytes: stateBytes})
	w.taken, w.plain = 0, 0
}

// splitSpan is beginSpan for a state that the log has passed. The files with
// later batches outlive the old span, so they count towards the new one.
func (w *Writer) splitSpan(base uint64, stateBytes int64) error {
	logs, err := w.a.list(w.shard, filesLog)
	if err != nil {
		return err
	}
	var later int64
	last := w.run().Last
	for _, first := range slices.Backward(logs) {
		if last <= base {
			break
		} else if first > last { // left by a crash
			continue
		}
		for _, kind := range []string{filesLog, filesJobs} {
			if info, err := os.Stat(w.a.path(w.shard, fileName(kind, first))); err == nil {
				later += info.Size()
			}
		}
		last = first - 1
	}
	later = min(later, w.span().LogBytes)
	w.span().LogBytes -= later
	w.beginSpan(base, stateBytes)
	w.span().LogBytes, w.taken = later, later
	return nil
}

// wantsState keeps states to half of the archive, and a look-up to the replay of twice a state's bytes.
func (w *Writer) wantsState(limits Limits) bool {
	s, least := w.span(), int64(fileBytes)
	if limits.Size > 0 {
		least = min(least, limits.Size/4/int64(len(w.a.file.Shards)))
	}
	return max(s.LogBytes-w.taken, w.plain/2) >= max(s.StateBytes, least) || w.time.Sub(s.Time) > spanAge
}

// Add appends a stretch, after which l is the state.
func (w *Writer) Add(s *follow.Stretch, l *ledger.Ledger) error {
	if err := w.add(s); err != nil || w.open != nil || !w.wantsState(Limits{}) {
		return err
	}
	return w.BeginSpan(l)
}

// BeginSpan saves l, which stands at the archive's end, as a state from which a replay can start.
func (w *Writer) BeginSpan(l *ledger.Ledger) error {
	if err := w.Flush(); err != nil {
		return err
	}
	size, err := w.write(stateName(w.tip.Index), kindState, l.Save)
	if err == nil {
		w.beginSpan(w.tip.Index, size)
	}
	return err
}

func (w *Writer) add(s *follow.Stretch) (err error) {
	if w.failed != nil {
		return w.failed
	}
	if err := w.keeper.refresh(s.Under(w.a.file)); err != nil {
		return err
	}
	if w.open == nil {
		w.first, w.jobs, w.opened = s.Batches[0].Position.Index, w.jobs[:0], time.Now()
		if w.open, err = pack.CreateCompressed(w.a.path(w.shard, logName(w.first)), kindLog); err != nil {
			return err
		}
	}
	encoded := s.Encode()
	w.plain += int64(len(encoded))
	if w.failed = w.open.Add(encoded); w.failed != nil {
		w.open.Abort()
		w.open = nil
		return w.failed
	}
	w.tip, w.time, w.jobs = s.Settlement.Position, s.Latest(w.a.file), jobKeys(w.jobs, w.first, s)
	if span := w.span(); span.Time.IsZero() {
		span.Time = w.time
	}
	return w.flushIfDue()
}

func (w *Writer) flushIfDue() error {
	if w.open != nil && (w.open.Size >= fileBytes || time.Since(w.opened) > fileAge || w.hurried()) {
		return w.Flush()
	}
	return nil
}

// Flush makes all that has been added durable. The index comes last, so it
// never names what a crash has lost.
func (w *Writer) Flush() error {
	if open := w.open; open != nil {
		w.open, w.failed = nil, w.commit(open)
	}
	return w.failed
}

func (w *Writer) commit(open *pack.Writer) error {
	if _, err := open.Commit(); err != nil {
		return err
	}
	jobBytes, err := saveJobs(w.a.path(w.shard, fileName(filesJobs, w.first)), w.first, append(w.jobs, endKeys(w.first, w.tip.Index)...))
	if err != nil {
		return err
	}
	r := w.run()
	r.Last, r.Hash, r.Time = w.tip.Index, w.tip.Hash, w.time
	w.span().LogBytes += open.Size + jobBytes
	defer w.keeper.announce()
	return w.saveIndex()
}

// Save is Flush, and also keeps l to resume from if it stands at the archive's end.
func (w *Writer) Save(l *ledger.Ledger) error {
	if err := w.Flush(); err != nil || l.Tip().Index != w.tip.Index || w.first == 0 {
		return err
	}
	_, err := w.write(resumeName, kindState, l.Save)
	return err
}

func (w *Writer) saveIndex() error {
	index, err := json.Marshal(w.runs)
	if err == nil {
		_, err = w.write("index", kindIndex, func(add func([]byte) error) error { return add(index) })
	}
	return err
}

// write returns the size before any compression.
func (w *Writer) write(name, kind string, records func(add func([]byte) error) error) (size int64, _ error) {
	create := pack.Create
	if kind == kindState {
		create = pack.CreateCompressed
	}
	file, err := create(w.a.path(w.shard, name), kind)
	if err != nil {
		return 0, err
	}
	defer file.Abort()
	err = records(func(record []byte) error {
		size += int64(len(record))
		return file.Add(record)
	})
	if err == nil {
		_, err = file.Commit()
	}
	return size, err
}
