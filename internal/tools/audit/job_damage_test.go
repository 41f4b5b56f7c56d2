package audit_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestAJobsSearchGoesOnPastLogThatCannotBeReplayed(t *testing.T) {
	s := newScene(t)
	for len(s.Batches) < 9 {
		s.after(1, s.client.frame())
	}
	s.after(1, s.client.frame(lt.Acquire(1, lock.Exclusive, wire.OncePrefix+"pay-7"), lt.Commit(1, "")))
	s.client.hears(1)
	for len(s.Batches) < 20 {
		s.after(1, s.client.frame())
	}
	var log followtest.Source
	for n := range s.Batches {
		log = append(log, followtest.Stretch(s.Log, n+1, n+1))
	}
	for _, lost := range []uint64{2, 19} {
		dir := archivetest.Write(t, s.File, archivetest.Shape{PerFile: 1, PerSpan: 4}, log)
		path := func(kind string) string { return filepath.Join(dir, "shard-0", fmt.Sprintf("%s-%012d", kind, lost)) }
		if err := errors.Join(os.Remove(path("log")), os.Remove(path("jobs"))); err != nil {
			t.Fatal(err)
		}
		found, err := audit.Job(t.Context(), s.File, nil, must(archive.Open(dir, s.File)), "pay-7")
		if err != nil || len(found.Parts) == 0 || len(found.Gaps) != 1 || found.Gaps[0].First > lost || found.Gaps[0].Last < lost {
			t.Errorf("without batch %d, the search gives %+v, %v", lost, found, err)
		}
	}
}
