package ledger_test

import (
	"errors"
	"flag"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

var stateDir = flag.String("state", "", "where BenchmarkStart keeps its files for later runs")

// BenchmarkStart's operation is a start up to the replay. The disk has the main job's records, and the supplements of
// as many grants, which is half of what may come between two checkpoints. The first run in a process has no memory to reuse, as in a node.
func BenchmarkStart(b *testing.B) {
	dir := *stateDir
	if dir == "" {
		dir = b.TempDir()
	}
	if files, _ := os.ReadDir(dir); len(files) == 0 {
		saveState(b, dir)
	}
	for b.Loop() {
		began := time.Now()
		s, err := store.Open(dir, store.Options{})
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(began).Seconds(), "s-checking")
		loader := ledger.NewLoader(cluster.Generate(1, 5, 2, 1).File, 0)
		loader.AllowSupplements()
		index, _ := s.Checkpoint()
		err = s.ReadState(index, ledger.ChunksAtOnce, loader.AddAll)
		if _, failed := loader.Ledger(); errors.Join(err, failed, s.Close()) != nil {
			b.Fatal(err, failed)
		}
	}
	cpu, u := usage(b)
	b.ReportMetric(cpu.Seconds(), "cpu-s")
	b.ReportMetric(float64(u.Maxrss>>10), "peak-MiB")
}

func saveState(b *testing.B, dir string) {
	const grantsInSupplement = 400_000
	s, err := store.Open(dir, store.Options{})
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	must(err)
	write := func(snapshot *ledger.Snapshot, w core.StateWriter, err error) {
		for last := false; err == nil && !last; {
			var chunks [][]byte
			chunks, last, err = snapshot.Next()
			for _, chunk := range chunks {
				must(w.Write(chunk))
			}
		}
		must(errors.Join(err, w.Install()))
		snapshot.Abandon()
		snapshot.Stored()
	}
	t := started(b, harborline())
	for key := range t.records {
		t.Restore(&ledger.Kept{Name: strconv.AppendInt([]byte(t.prefix), int64(key), 10), Value: make([]byte, t.value), Version: 1})
	}
	t.EndRestore()
	index := t.Tip().Index
	w, err := s.NewCheckpoint(index)
	write(t.Checkpoint(), w, err)
	for range t.records / grantsInSupplement {
		for done := 0; done < grantsInSupplement; {
			body, grants := t.next(2000, 16, 8000, t.draw)
			t.extend(b, body)
			done += grants
		}
		w, err := s.NewSupplement(index, core.Supplemented{Index: t.Tip().Index})
		write(t.Supplement(), w, err)
	}
	must(s.Close())
}
