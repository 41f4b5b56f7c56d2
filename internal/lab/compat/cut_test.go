package compat

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/history"
)

// A restore goes through each released archive, from an empty cluster, to the cut that a history gives for a write.
func TestReleasedArchivesAreRestoredByCut(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, root := range map[string]string{"rules 1": unzip(t, rulesOne), "rules 2": unpackClusters(t, rulesTwo)} {
		dir := filepath.Join(root, "archive")
		file := must(profiles.Load(filepath.Join(dir, cluster.FileName)))
		kept := must(archive.Open(dir, file))
		scope := follow.Scope{File: file, Archive: kept}
		var writes []history.Write
		for _, key := range slices.Sorted(maps.Keys(writersIn(t, scope))) {
			writes = append(writes, must(history.ByKey(t.Context(), scope, key, history.Period{}, 0)).Writes...)
		}
		writes = slices.DeleteFunc(writes, func(w history.Write) bool { return w.Record == "" })
		if len(writes) < 10 {
			t.Fatalf("%s: there are only %d writes", name, len(writes))
		}
		for some := range slices.Chunk(writes, len(writes)/6) {
			w := some[len(some)-1]
			var ledgers []*ledger.Ledger // the first, which are replayed to the cut
			load := func() ([]*ledger.Ledger, error) {
				fresh := []*ledger.Ledger{ledger.New(file, 0), ledger.New(file, 1)}
				ledgers = append(ledgers, fresh...)
				return fresh, nil
			}
			if w.Cut.IsZero() {
				_, err := follow.Reach(t.Context(), file, load, nil, kept.Log, follow.Target{Cut: beyondTheOtherShard(t, scope, w)})
				r, _ := ledgers[w.Shard].Record([]byte(w.Record))
				if err != nil && !errors.As(err, new(*follow.Refusal)) || ledgers[w.Shard].Tip().Index != w.Batch-1 || r.After.Version >= w.Version {
					t.Errorf("%s: the replay up to %+v has version %d (%v)", name, w, r.After.Version, err)
				}
				continue
			}
			cut, err := follow.Reach(t.Context(), file, load, nil, kept.Log, follow.Target{Cut: w.Cut})
			if err != nil {
				t.Errorf("%s: the cut before %+v: %v", name, w, err)
				continue
			}
			if r, _ := cut.Ledgers[w.Shard].Record([]byte(w.Record)); r.After.Version >= w.Version || cut.ID.String() != w.Cut.String() {
				t.Errorf("%s: the cut %v before %+v has version %d", name, cut.ID, w, r.After.Version)
			}
		}
	}
}

// beyondTheOtherShard returns the cut that 0.4.0 gave for a write, which must be from after the other shard's last batch.
func beyondTheOtherShard(t *testing.T, scope follow.Scope, w history.Write) feed.CutID {
	marks := make([]feed.Mark, 2)
	for shard := range uint16(2) {
		var last time.Time
		must(scope.Steps(t.Context(), shard, func(step *follow.Step) error {
			if shard == w.Shard && step.Header.Index == w.Batch {
				return follow.ErrEnough
			}
			marks[shard], last = feed.MarkOf(step.Header.Index, step.Position.Hash), step.Earliest
			return nil
		}))
		if shard != w.Shard && !last.Before(w.Time) {
			t.Errorf("%+v has no cut, though the other shard's log reaches %v", w, last)
		}
	}
	return feed.CutID{Shards: marks}
}

func writersIn(t *testing.T, scope follow.Scope) map[string]bool {
	keys := map[string]bool{}
	for shard := range uint16(len(scope.File.Shards)) {
		must(scope.Steps(t.Context(), shard, func(step *follow.Step) error {
			for _, f := range step.Parsed.Frames {
				if f.Start != nil {
					keys[f.Key.String()] = true
				}
			}
			return nil
		}))
	}
	return keys
}
