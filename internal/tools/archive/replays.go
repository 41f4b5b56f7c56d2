package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file is for readers that replay many spans side by side.

const (
	// A replay takes about so many times the bytes of its saved state, and this much more.
	replayGrowth, replayBase = 4, 256 << 20
	// What a command that was stopped has worked out is kept this long.
	scratchAge = 7 * 24 * time.Hour
)

// File is the cluster file against which the archive is checked.
func (a *Archive) File() *cluster.File { return a.file }

// Dir is the archive's directory.
func (a *Archive) Dir() string { return a.dir }

// Span is the batches from a saved state up to the next.
type Span struct {
	Batches
	// From is the time of one of its early batches, and To that of the next span or of its own last batch. Either may be zero.
	From, To time.Time
	// Bytes are those of its state and its log.
	Bytes, stateBytes int64
}

// Spans returns those of a shard that have a batch, oldest first, apart from any of format 1.
func (a *Archive) Spans(shard uint16) (spans []Span, _ error) {
	runs, err := a.index(shard)
	for _, r := range runs {
		for i, s := range r.Spans {
			span := Span{Batches{s.Base + 1, r.Last}, s.Time, r.Time, s.StateBytes + s.LogBytes, s.StateBytes}
			if i+1 < len(r.Spans) && r.Spans[i+1].Base < r.Last {
				span.Last, span.To = r.Spans[i+1].Base, r.Spans[i+1].Time
			}
			if span.First <= span.Last {
				spans = append(spans, span)
			}
		}
	}
	return spans, err
}

// TimeOf returns a time by which a batch had been certified. It reads that from the log, since the times in the index are unsigned.
func (a *Archive) TimeOf(ctx context.Context, shard uint16, batch uint64) (time.Time, error) {
	s, err := a.stretchAfter(ctx, shard, batch-1)
	if err == nil {
		err = s.Authentic(a.file, shard)
	}
	if err != nil {
		return time.Time{}, err
	}
	return s.Latest(a.file), nil
}

// StateBefore loads the last saved state from which a replay comes to a batch.
func (a *Archive) StateBefore(shard uint16, batch uint64) (*ledger.Ledger, error) {
	spans, err := a.Spans(shard)
	if i := slices.IndexFunc(spans, func(s Span) bool { return s.First <= batch && batch <= s.Last }); i >= 0 {
		return a.base(shard, spans[i].First-1)
	}
	return nil, cmp.Or(err, fmt.Errorf("the archive lacks batch %d of shard %d", batch, shard))
}

// Replays is how many times the shards can be replayed side by side, in half of the memory. Each replay keeps about two cores busy.
func (a *Archive) Replays(shards ...uint16) int {
	var each int64
	for _, shard := range shards {
		spans, _ := a.Spans(shard) // the replay reports that
		var largest int64
		for _, s := range spans {
			largest = max(largest, s.stateBytes)
		}
		each += replayBase + replayGrowth*largest
	}
	return max(1, min((runtime.GOMAXPROCS(0)+1)/2, int(node.MemoryLimit()/2/each)))
}

// Scratch returns a private directory in the user's cache, which is the same whenever this archive is asked the same question.
// The caller removes it once it has the answer.
func (a *Archive) Scratch(question string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path, err := filepath.Abs(a.dir)
	if err != nil {
		return "", err
	}
	cache = filepath.Join(cache, "lockledger")
	old, _ := os.ReadDir(cache)
	for _, entry := range old {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > scratchAge {
			_ = os.RemoveAll(filepath.Join(cache, entry.Name())) // it is tried again next time
		}
	}
	dir := filepath.Join(cache, fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%v %q %q", a.file.ID, path, question))))
	return dir, os.MkdirAll(dir, 0o700)
}
