package audit_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestTheHourInWhichAnOutageEndsIsCountedOnTime(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	log := followtest.Source{followtest.Stretch(l, 1, len(l.Batches))}
	for n := range 150 {
		if n == 5 {
			l.Now += int64(time.Hour)
		}
		l.Wait(time.Second)
		log = append(log, followtest.Stretch(l, len(l.Batches), len(l.Batches)))
	}
	dir := archivetest.Write(t, l.File, archivetest.Shape{PerFile: 1000, PerSpan: 1000}, log)
	c := &audit.Counter{Archive: must(archive.Open(dir, l.File)), Terms: audit.Terms{ReplyTime: time.Second}, Hour: 60}
	if err := c.CountHours(t.Context(), time.Unix(0, l.Now)); err != nil {
		t.Fatal(err)
	} else if counted := must(filepath.Glob(filepath.Join(dir, "counts", fmt.Sprint("*-", l.Now/int64(time.Minute)*60)))); len(counted) == 0 {
		t.Error("the last hour is not counted")
	}
}
