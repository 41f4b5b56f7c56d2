// Package archivetest writes archives of logs that tests have made.
package archivetest

import (
	"errors"
	"os"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// Shape says after how many stretches a file of log ends, and after how many a state is saved.
type Shape struct{ PerFile, PerSpan int }

// Write makes an archive with each shard's whole log, and returns its directory.
func Write(tb testing.TB, file *cluster.File, shape Shape, logs ...followtest.Source) string {
	tb.Helper()
	dir := tb.TempDir()
	Extend(tb, dir, file, shape, logs...)
	return dir
}

// Extend adds what an archive lacks of each shard's whole log.
func Extend(tb testing.TB, dir string, file *cluster.File, shape Shape, logs ...followtest.Source) {
	tb.Helper()
	must := func(err error) {
		if tb.Helper(); err != nil {
			tb.Fatal(err)
		}
	}
	keeper, err := archive.Keep(dir, file)
	must(err)
	defer keeper.Close()
	for n, log := range logs {
		shard := uint16(n)
		w, l, err := keeper.Resume(tb.Context(), shard)
		if must(err); l == nil {
			l = ledger.New(file, shard)
			must(w.Begin(l))
		}
		replay := follow.NewReplay(tb.Context(), file, shard, l, log.After(l.Tip().Index))
		defer replay.Close()
		for i, s := range log {
			if s.Settlement.Position.Index <= l.Tip().Index {
				continue
			}
			must(replay.To(s.Settlement.Position.Index))
			if must(w.Add(s, l)); (i+1)%shape.PerFile == 0 {
				must(w.Flush())
			}
			if (i+1)%shape.PerSpan == 0 {
				must(w.BeginSpan(l))
			}
		}
		must(w.Flush())
	}
}

// WithOwnCache runs a package's tests, which then leave nothing in the user's cache.
func WithOwnCache(m *testing.M) int {
	dir, err := os.MkdirTemp("", "cache")
	if err == nil {
		defer os.RemoveAll(dir)
		err = errors.Join(os.Setenv("XDG_CACHE_HOME", dir), os.Setenv("HOME", dir))
	}
	if err != nil {
		panic(err)
	}
	return m.Run()
}
