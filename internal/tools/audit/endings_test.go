package audit_test

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestAnExhibitProvesHowItsJobEnded(t *testing.T) {
	job := lt.Add(0, 0, jobName, "acct").Plan.Memo
	for want, memo := range map[string]wire.Memo{"done": job, "refused": job.Refused(), "failed": job.Failed(), "called off": wire.CallOff} {
		s := newScene(t)
		s.after(1, s.client.frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, string(memo[:]))))
		s.after(1, s.worker(2).frame(lt.Add(1, 2, jobName, "acct")))
		kept := newShelf(t, s.Log)
		kept.add(followtest.Stretch(s.Log, 1, len(s.Batches)))
		found, shown := kept.job(nil)
		var got []string
		for _, a := range shown.Attempts {
			for _, step := range a.Steps {
				got = append(got, step.Kind+" "+step.Ending)
			}
		}
		if !slices.Equal(got, []string{"taken ", "written " + want, "read " + want, "read "}) {
			t.Errorf("a job that is %s has the steps %q", want, got)
		}
		for _, memos := range [][][]byte{nil, {make([]byte, len(memo))}} {
			found.Memos = memos
			if _, err := exhibit.Check(s.File, codec.Append(nil, &found.Exhibit)); err == nil {
				t.Errorf("a job that is %s passes with the memos %x", want, memos)
			}
		}
	}
}

func TestAJobsSearchSaysThatARunHadStartedBeforeItsCallOff(t *testing.T) {
	for _, mark := range []wire.Memo{{}, wire.CallOff, wire.Unclear.Done()} {
		s := newScene(t)
		if mark != (wire.Memo{}) {
			s.after(1, s.worker(2).frame(lt.Acquire(1, lock.Exclusive, runmarks.Name(jobName, 1)), lt.Commit(1, string(mark[:]))))
		}
		s.after(1, s.client.frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, string(wire.CallOff[:]))))
		kept := newShelf(t, s.Log)
		kept.add(followtest.Stretch(s.Log, 1, len(s.Batches)))
		if found, _ := kept.job(nil); found.MayHaveRun != (mark == wire.Unclear.Done()) {
			t.Errorf("with the mark %x, it may have run: %v", mark, found.MayHaveRun)
		}
	}
}

func TestAJobsSearchSaysThatItsDateWasRefused(t *testing.T) {
	s := newScene(t)
	op := lt.Add(1, 2, jobName, "acct")
	op.Terms = []wire.Terms{{Issued: s.Now + 2*int64(wire.MaxAhead)}}
	s.client.asks(op)
	kept := newShelf(t, s.Log)
	kept.add(followtest.Stretch(s.Log, 1, len(s.Batches)))
	if found := must(audit.Job(t.Context(), s.File, nil, kept.archive, "pay-7")); len(found.Ticketless) != 1 || found.Ticketless[0].Answer != "dated ahead" {
		t.Errorf("it has %q", told(found))
	}
}
