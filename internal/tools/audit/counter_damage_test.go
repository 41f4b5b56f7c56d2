package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestAnHourThatIsDamagedOrDeletedIsTheOnlyOneToSuffer(t *testing.T) {
	t.Parallel()
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	var log followtest.Source
	for range 8 * shortHour {
		from := len(log) + 1
		l.Wait(time.Second)
		for ; from <= len(l.Batches); from++ {
			log = append(log, followtest.Stretch(l, from, from))
		}
	}
	dir := archivetest.Write(t, l.File, archivetest.Shape{PerFile: len(log) / 16, PerSpan: len(log) / 16}, log)
	count := func() ([]string, error) {
		c := &audit.Counter{Archive: must(archive.Open(dir, l.File)), Terms: audit.Terms{ReplyTime: time.Second}, Hour: shortHour}
		err := c.CountHours(t.Context(), time.Unix(0, l.Now))
		return must(filepath.Glob(filepath.Join(dir, "counts", "*"))), err
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	all, err := count()
	if err != nil || len(all) < 4 {
		t.Fatalf("it has counted %v: %v", all, err)
	}
	last := all[len(all)-1]

	second := must(os.ReadFile(all[1]))
	check(os.Remove(all[1]))
	if got, err := count(); err != nil || !slices.Equal(got, all) || !slices.Equal(must(os.ReadFile(all[1])), second) {
		t.Errorf("after one was deleted it has %v: %v", got, err)
	}

	check(os.Remove(last))
	check(os.Truncate(all[len(all)-2], 10))
	if got, err := count(); err == nil || !slices.Contains(got, last) {
		t.Errorf("after damaged counts it has %v: %v", got, err)
	}

	check(os.RemoveAll(filepath.Join(dir, "counts")))
	check(os.Truncate(must(filepath.Glob(filepath.Join(dir, "shard-0", "log-*")))[1], 10))
	if got, err := count(); err == nil || !slices.Contains(got, last) || len(got) == len(all) {
		t.Errorf("after damaged log it has %v: %v", got, err)
	}
}
