package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// run is the batches after Base up to Last.
type run struct {
	Base uint64 `json:"base"`
	Last uint64 `json:"last"`
	// Format is zero in a run of format 1. Those come first, and have none of the rest.
	Format int       `json:"format,omitempty"`
	Hash   sig.Hash  `json:"hash,omitzero"` // of batch Last
	Time   time.Time `json:"time,omitzero"` // likewise
	Spans  []span    `json:"spans,omitempty"`
}

func (r *run) ascends() bool {
	return r.Base <= r.Last && slices.IsSortedFunc(r.Spans, func(a, b span) int { return cmp.Compare(a.Base, b.Base) }) &&
		(len(r.Spans) == 0 || r.Spans[len(r.Spans)-1].Base <= r.Last)
}

func (r *run) follows(before *run) bool {
	return r.Base >= before.Last && (r.Format != 0 || before.Format == 0)
}

// span is a saved state, and the log from there to the next. A replay can start at any, and the oldest is dropped whole.
type span struct {
	Base uint64 `json:"base"`
	// Time is that of a later batch, and zero until there is one.
	Time time.Time `json:"time,omitzero"`
	// StateBytes are those before compression, since they say what a replay takes.
	StateBytes int64 `json:"state_bytes"`
	LogBytes   int64 `json:"log_bytes"`
}

const (
	filesLog   = "log"
	filesJobs  = "jobs"
	filesState = "state"
)

func fileName(kind string, batch uint64) string { return fmt.Sprintf("%s-%012d", kind, batch) }
func logName(first uint64) string               { return fileName(filesLog, first) }
func stateName(base uint64) string              { return fileName(filesState, base) }

func (a *Archive) index(shard uint16) (runs []run, err error) {
	_, err = pack.Read(a.path(shard, "index"), kindIndex, func(b []byte) error { return json.Unmarshal(b, &runs) })
	for i, r := range runs {
		if !r.ascends() || i > 0 && !r.follows(&runs[i-1]) {
			return nil, fmt.Errorf("%s lists the batches after %d twice, or out of order", a.path(shard, "index"), r.Base)
		}
		if r.Format != 0 && (len(r.Spans) == 0 || r.Spans[0].Base != r.Base) {
			return nil, fmt.Errorf("%s lists no state for the batches after %d", a.path(shard, "index"), r.Base)
		}
	}
	return a.addUnlisted(shard, runs), err
}

// list returns the numbers in the names of one kind of file, ascending.
func (a *Archive) list(shard uint16, kind string) (batches []uint64, _ error) {
	dir, err := os.Open(a.path(shard, ""))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, kind+"-"); ok {
			if batch, err := strconv.ParseUint(number, 10, 64); err == nil {
				batches = append(batches, batch)
			}
		}
	}
	slices.Sort(batches)
	return batches, err
}

// Since returns a view of the archive that leaves out as much as it can of what is before a time.
func (a *Archive) Since(t time.Time) *Archive {
	return &Archive{dir: a.dir, file: a.file, unlisted: a.unlisted, early: func(shard uint16, r run, s span) bool {
		if s.Time.IsZero() || !s.Time.Before(t) {
			return false
		}
		// The index is unsigned, so it only says where to look.
		source := &reader{Archive: a, shard: shard, at: s.Base, last: r.Last}
		defer source.close()
		next, err := source.Next(context.Background())
		return err == nil && next.Authentic(a.file, shard) == nil && next.Latest(a.file).Before(t)
	}}
}

// After is Since for a batch, and is of use for one shard.
func (a *Archive) After(batch uint64) *Archive {
	return &Archive{dir: a.dir, file: a.file, unlisted: a.unlisted, early: func(_ uint16, _ run, s span) bool { return s.Base <= batch }}
}

// view returns the runs that are to be read.
func (a *Archive) view(shard uint16) ([]run, error) {
	runs, err := a.index(shard)
	for i := range slices.Backward(runs) {
		for _, s := range slices.Backward(runs[i].Spans) {
			if a.early != nil && a.early(shard, runs[i], s) {
				runs[i].Base = s.Base
				return runs[i:], err
			}
		}
	}
	return runs, err
}
