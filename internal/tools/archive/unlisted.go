package archive

import (
	"context"
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// This file finds the log that lies past the index. The index is saved last, so a crash leaves such files, and so does a copy that
// was cut off. Their certificates prove them as they do any other log.

// OpenWhole is Open with the log that the index does not list, unless a keeper runs and so is about to list it.
func OpenWhole(ctx context.Context, dir string, file *cluster.File) (*Archive, error) {
	a, err := Open(dir, file)
	if err != nil || a.Kept() {
		return a, err
	}
	return a.WithUnlisted(ctx)
}

// WithUnlisted returns a view in which each shard's last run goes on to the end of its newest log file.
// A reader fails where a file before that is missing or damaged, as it does in a run that is listed.
func (a *Archive) WithUnlisted(ctx context.Context) (*Archive, error) {
	view := *a
	view.unlisted = map[uint16]run{}
	for shard := range uint16(len(a.file.Shards)) {
		runs, err := a.index(shard)
		if err != nil {
			return nil, err
		}
		logs, err := a.list(shard, filesLog)
		if err != nil {
			return nil, err
		}
		var listed uint64
		if len(runs) > 0 {
			listed = runs[len(runs)-1].Last
		}
		if i, _ := slices.BinarySearch(logs, listed+1); i < len(logs) {
			base := logs[i] - 1
			view.unlisted[shard] = run{Base: base, Last: a.endOfFile(ctx, shard, logs[len(logs)-1]), Format: pack.Version, Spans: []span{{Base: base}}}
		}
	}
	return &view, context.Cause(ctx)
}

// endOfFile returns the last batch of a log file or, if it is damaged, the first that cannot be read.
func (a *Archive) endOfFile(ctx context.Context, shard uint16, first uint64) uint64 {
	source := &reader{Archive: a, shard: shard, at: first - 1, last: math.MaxUint64}
	defer source.close()
	for ctx.Err() == nil {
		if _, err := source.read(); err != nil {
			return source.at + 1
		} else if source.open == nil {
			break
		}
	}
	return max(source.at, first)
}

// addUnlisted extends the runs of an index, which a keeper may have extended meanwhile.
func (a *Archive) addUnlisted(shard uint16, runs []run) []run {
	more, found := a.unlisted[shard]
	switch n := len(runs) - 1; {
	case !found || n >= 0 && runs[n].Last >= more.Last:
	case n >= 0 && runs[n].Format != 0 && runs[n].Last >= more.Base:
		runs[n].Last = more.Last
	default:
		runs = append(runs, more)
	}
	return runs
}
