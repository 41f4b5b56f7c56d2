// Package archive keeps the certified log after the witnesses have dropped it.
//
// An archive is a directory with cluster.json and, for each shard, shard-N/:
//
//	index     the runs of consecutive batches that the archive holds, and their states
//	state-I   the shard after batch I, from which a replay can start
//	log-I     stretches of batches from batch I on, compressed
//	jobs-I    the Once ids in log-I
//	service-D the witnesses' statements of service that were begun on day D
//	resume    a recent state, which only saves the next audit a replay
//
// Beside those, package book keeps book-N/, and package audit counts/.
//
// A new state is copied each time the log has grown by the shard's size, and old ones are thinned. States are unsigned, so if a
// replay from one fails, the blame may lie with the state. An archive that starts at batch 1 rests on
// signatures alone. Rotation never drops the log since the newest state, nor log of format 1.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

const (
	kindIndex = "archive-index"
	kindState = "archive-state"
	kindLog   = "archive-log"
)

// Archive reads an archive, which its keeper may be adding to.
type Archive struct {
	dir  string
	file *cluster.File
	// early, if set, says whether a replay may start at a span.
	early  func(shard uint16, r run, s span) bool
	checks bool // see Checked
	// unlisted has, by shard, the log files that reach past the index. See WithUnlisted.
	unlisted map[uint16]run
}

// Open opens an archive of the cluster that file describes. It is that file, and
// never the archive's own copy, against which everything is checked.
func Open(dir string, file *cluster.File) (*Archive, error) {
	own, err := profiles.Load(filepath.Join(dir, cluster.FileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s is not an archive; `lockledger archive` makes one", dir)
	case err != nil:
		return nil, err
	case own.ID != file.ID:
		return nil, fmt.Errorf("%s is the archive of another cluster, %v", dir, own.ID)
	}
	return &Archive{dir: dir, file: file}, nil
}

func (a *Archive) path(shard uint16, name string) string {
	return filepath.Join(a.dir, fmt.Sprintf("shard-%d", shard), name)
}

// Runs implements follow.Archive. Where rotation takes the log from under it, a run ends and the next starts at the oldest state left.
func (a *Archive) Runs(shard uint16, f func(*ledger.Ledger, follow.Source) error) error {
	runs, err := a.view(shard)
	if err != nil || len(runs) == 0 {
		return err
	}
	for end := runs[len(runs)-1].Last; len(runs) > 0; {
		r := runs[0]
		if runs = runs[1:]; r.Format == 0 {
			continue
		}
		source := &reader{Archive: a, shard: shard, at: r.Base, last: r.Last, yields: true}
		l, err := a.base(shard, r.Base)
		switch {
		case err == nil:
			err = f(l, source)
			source.close()
		case errors.Is(err, fs.ErrNotExist) && source.overtaken():
			err = nil
		default:
			err = unreadable{err}
		}
		if err != nil {
			return err
		}
		if source.rest != nil {
			// A reader that is slower than the keeper must end too.
			if runs = source.rest; source.at > end {
				break
			}
		}
	}
	return nil
}

func (a *Archive) base(shard uint16, batch uint64) (*ledger.Ledger, error) {
	if batch == 0 {
		return ledger.New(a.file, shard), nil
	}
	l, err := a.state(shard, stateName(batch))
	if err == nil && l.Tip().Index != batch {
		return nil, fmt.Errorf("%s is the state at batch %d", a.path(shard, stateName(batch)), l.Tip().Index)
	}
	return l, err
}

func (a *Archive) state(shard uint16, name string) (*ledger.Ledger, error) {
	loader := ledger.NewLoader(a.file, shard)
	if _, err := pack.Read(a.path(shard, name), kindState, loader.Add); err != nil {
		return nil, err
	}
	return loader.Ledger()
}

// Log returns the unbroken log that follows a batch. A file that it has open is closed when it is collected.
func (a *Archive) Log(shard uint16, after uint64) (follow.Source, error) {
	runs, err := a.index(shard)
	for _, r := range runs {
		if r.Format != 0 && r.Base <= after && after <= r.Last {
			return &reader{Archive: a, shard: shard, at: after, last: r.Last}, nil
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("the archive lacks the log of shard %d after batch %d; one that is running can be 30 s behind", shard, after))
}

// Ends returns the last batch that the index of each shard lists.
func (a *Archive) Ends() ([]uint64, error) {
	ends := make([]uint64, len(a.file.Shards))
	for shard := range ends {
		runs, err := a.index(uint16(shard))
		if err != nil {
			return nil, err
		}
		for _, r := range runs {
			ends[shard] = r.Last
		}
	}
	return ends, nil
}

// NextState returns the first saved state from a batch on that can be read, and the unbroken log that follows it.
// The state is nil if there is none. The error says why any were passed over.
func (a *Archive) NextState(shard uint16, from uint64) (*ledger.Ledger, follow.Source, error) {
	runs, failures := a.index(shard)
	for _, r := range runs {
		for _, s := range r.Spans {
			if s.Base < from {
				continue
			}
			l, err := a.base(shard, s.Base)
			if failures = errors.Join(failures, err); err == nil {
				return l, &reader{Archive: a, shard: shard, at: s.Base, last: r.Last}, failures
			}
		}
	}
	return nil, nil, failures
}

// ErrUnreadable matches the error of a replay that has met a damaged or missing file. One from a later state may still succeed.
var ErrUnreadable = errors.New("a file of the archive cannot be read")

type unreadable struct{ error }

func (u unreadable) Unwrap() []error { return []error{u.error, ErrUnreadable} }

// reader is the follow.Source for the batches after at, up to last.
type reader struct {
	*Archive
	shard    uint16
	at, last uint64
	open     *os.File
	records  *pack.Reader
	first    uint64 // batch of the file that was opened last
	yields   bool   // it ends where rotation has overtaken it, and otherwise fails there
	rest     []run  // what was left then
	// Only checks need these.
	jobs []byte // the open file's table
	logs []uint64
}

// dropped returns the runs that are left, if rotation has dropped the log after a batch.
func (a *Archive) dropped(shard uint16, after uint64) []run {
	runs, _ := a.index(shard)
	if i := slices.IndexFunc(runs, func(r run) bool { return r.Format != 0 }); i >= 0 && runs[i].Base > after {
		return runs[i:]
	}
	return nil
}

// overtaken reports whether rotation has dropped the log after at.
func (r *reader) overtaken() bool {
	if rest := r.dropped(r.shard, r.at); rest != nil {
		r.rest, r.last = rest, r.at
	}
	return r.rest != nil
}

func (r *reader) close() {
	if r.open != nil {
		r.open.Close()
		r.open, r.jobs = nil, nil
	}
}

// Next implements follow.Source.
func (r *reader) Next(ctx context.Context) (*follow.Stretch, error) {
	for ctx.Err() == nil {
		if r.open == nil && r.at >= r.last {
			return nil, io.EOF
		}
		s, err := r.read()
		if s != nil {
			return s, nil
		}
		if err != nil {
			return nil, unreadable{fmt.Errorf("%s: %w", r.path(r.shard, logName(r.first)), err)}
		}
	}
	return nil, context.Cause(ctx)
}

// seek names the file with the next batch. Only the first that is read may start earlier.
func (r *reader) seek() error {
	later := r.first != 0
	r.first = r.at + 1
	if later {
		return nil
	}
	logs, err := r.list(r.shard, filesLog)
	if i, _ := slices.BinarySearch(logs, r.at+2); i > 0 {
		r.first = logs[i-1]
	}
	return err
}

func (r *reader) missing() error {
	switch {
	case !r.overtaken():
		return fmt.Errorf("the file is missing, though the index goes up to batch %d", r.last)
	case !r.yields:
		return errors.New("the archive has dropped this log meanwhile, to keep to its limits")
	}
	return nil
}

// read returns nothing at the end of a file, or for a stretch that is not wanted.
func (r *reader) read() (_ *follow.Stretch, err error) {
	if r.open == nil {
		if err := r.seek(); err != nil {
			return nil, err
		}
		if r.open, err = os.Open(r.path(r.shard, logName(r.first))); errors.Is(err, fs.ErrNotExist) {
			return nil, r.missing()
		} else if err != nil {
			return nil, err
		}
		if r.records, err = pack.NewReader(r.open, kindLog); err != nil {
			return nil, err
		}
	}
	record, err := r.records.Next()
	if errors.Is(err, io.EOF) {
		r.close()
		if r.first > r.at {
			return nil, errors.New("it holds no batch")
		} else if r.checks {
			return nil, r.checkNames()
		}
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	s, err := follow.DecodeStretch(r.file, record)
	if err != nil || s.Settlement.Position.Index <= r.at {
		return nil, err
	}
	if s.Settlement.Position.Index > r.last {
		return nil, fmt.Errorf("it goes beyond batch %d, where the index ends its run", r.last)
	}
	if r.checks {
		if err := r.checkJobs(s); err != nil {
			return nil, err
		}
	}
	r.at = s.Settlement.Position.Index
	return s, nil
}
