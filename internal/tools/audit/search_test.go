package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

const jobName = wire.OncePrefix + "pay-7"

// shelf is an archive that a test adds to.
type shelf struct {
	*archive.Writer
	archive *archive.Archive
	t       *testing.T
	log     *lt.Log
}

func newShelf(t *testing.T, log *lt.Log) shelf {
	keeper := must(archive.Keep(t.TempDir(), log.File))
	t.Cleanup(keeper.Close)
	w, _, err := keeper.Resume(t.Context(), log.Shard)
	if err != nil || w.Begin(ledger.New(log.File, log.Shard)) != nil {
		t.Fatal("the archive cannot be written")
	}
	return shelf{w, keeper.Archive, t, log}
}

func (s shelf) add(stretch *follow.Stretch) {
	if s.Add(stretch, s.log.Ledger) != nil || s.Flush() != nil {
		s.t.Fatal("the archive cannot be written")
	}
}

func (s shelf) job(member *cluster.Member) (*audit.Found, *exhibit.Job) {
	found := must(audit.Job(s.t.Context(), s.log.File, member, s.archive, "pay-7"))
	return found, must(exhibit.Check(s.log.File, codec.Append(nil, &found.Exhibit)))
}

// exhibit archives the scene, and returns what the job's exhibit shows.
func (s *scene) exhibit(t *testing.T) *exhibit.Job {
	kept := newShelf(t, s.Log)
	kept.add(followtest.Stretch(s.Log, 1, len(s.Batches)))
	_, job := kept.job(nil)
	return job
}

func TestARefusedRequestThatNamesAJobIsNoAttempt(t *testing.T) {
	s := newScene(t)
	s.after(1, s.client.frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, "")))
	s.after(1, s.worker(2).frame(lt.Acquire(1, lock.Shared, "x"), lt.Acquire(1, lock.Shared, jobName)))
	if job := s.exhibit(t); len(job.Attempts) != 1 {
		t.Errorf("%+v", job)
	}
}

func TestAnExhibitHasTheAttemptThatIsNotArchivedYet(t *testing.T) {
	t.Parallel()
	d := followtest.NewDisk(t)
	d.Stamp(d.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Release(1)))
	d.Age(20 * time.Second)
	s := newShelf(t, d.Log)
	s.add(followtest.Stretch(d.Log, 1, len(d.Batches)))
	archived := d.Ledger.Tip().Index
	d.Put(2, jobName, "")
	d.Stamp()
	d.Show()
	followtest.Serve(t, 3, d)
	if found, job := s.job(nil); len(job.Attempts) != 1 || found.ArchiveEnds != archived {
		t.Errorf("offline it has %d attempts up to batch %d, and the archive ends at %d", len(job.Attempts), found.ArchiveEnds, archived)
	}
	if _, err := audit.Job(t.Context(), d.File, nil, s.archive, "another"); err == nil || !strings.Contains(err.Error(), fmt.Sprint("after batch ", archived)) {
		t.Errorf("a job that may be after the archive's end: %v", err)
	}
	found, job := s.job(d.Client(cluster.Reader, 0))
	if len(job.Attempts) != 2 || !job.Attempts[0].Unended() || job.Attempts[1].Unended() || found.Gaps != nil || !found.Stalled || found.ArchiveEnds != 0 {
		t.Errorf("%d attempts, the gaps %v, stalled: %v", len(job.Attempts), found.Gaps, found.Stalled)
	}
}

func TestAJobsSearchReportsGapsAndForgeries(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	frame := l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Release(1))
	frame.Signature[40] ^= 1
	l.Stamp(frame)
	s := newShelf(t, l)
	s.add(followtest.Stretch(l, 1, 3))
	l.Stamp()
	if err := s.Begin(l.Ledger); err != nil {
		t.Fatal(err)
	}
	l.Stamp()
	s.add(followtest.Stretch(l, 5, 5))
	if found, _ := s.job(nil); !slices.Equal(found.Gaps, []audit.Gap{{First: 4, Last: 4}}) || found.Forged == nil || found.Stalled {
		t.Errorf("the gaps %v, the forgery %v, stalled: %v", found.Gaps, found.Forged, found.Stalled)
	}
	if _, err := audit.Job(t.Context(), l.File, nil, s.archive, "another"); err == nil || !strings.Contains(err.Error(), "batches 4 to 4 of shard 0") {
		t.Errorf("a job that may be in the gap: %v", err)
	}
}

func TestAnExhibitDoesNotDateAStepByTheEndOfAnOutage(t *testing.T) {
	for _, tellers := range []int{2, 1} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		l.Stamp(l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, "")))
		before := l.Now
		l.Now += int64(4 * time.Second)
		l.Append(wire.Body{})
		stretch := followtest.Stretch(l, 1, 4)
		for n := range tellers {
			followtest.Time(l, stretch, n, func(index uint64) wire.Handled {
				return wire.Handled{Seen: map[bool]int64{true: before, false: l.Now}[index < 4]}
			})
		}
		s := newShelf(t, l)
		s.add(stretch)
		found, job := s.job(nil)
		if step := job.Attempts[0].Steps[0]; step.Seen.IsZero() != (tellers == 1) || tellers == 2 && step.Seen.UnixNano() != before || tellers == 1 && step.SeenNoLaterThan.UnixNano() != l.Now {
			t.Errorf("with the times of %d witnesses: %+v", tellers, step)
		}
		if tellers == 2 {
			found.Times[1].Batches[2].Seen++
			if _, err := exhibit.Check(l.File, codec.Append(nil, &found.Exhibit)); err == nil {
				t.Error("a time can be changed")
			}
		}
	}
}

func TestTheWriteOfAnApplyThatWaitedIsTimedFromItsCall(t *testing.T) {
	for _, busy := range []bool{false, true} {
		s := newScene(t)
		holder, c := s.worker(2), s.client
		cited := s.after(100, holder.frame(lt.Acquire(1, lock.Exclusive, "acct")))
		apply := lt.Add(1, cited, jobName, "acct")
		c.next = wire.Timing{LastOp: 1, Waits: []wire.Wait{{Ops: 1, Opens: true}}}
		s.after(1, c.frame(apply))
		c.hears(2)
		frames := []wire.Frame{holder.frame(lt.Release(1))}
		if busy {
			frames = append(frames, c.frame())
		}
		s.after(7, frames...)
		s.after(1)
		c.hears(3)
		s.after(1, c.frame())
		steps := s.exhibit(t).Attempts[0].Steps
		if last := steps[len(steps)-1]; last.Kind != "written" || last.ReplyMS == nil || *last.ReplyMS != 14 || !last.SinceCall {
			t.Errorf("busy: %v; the steps are %+v", busy, steps)
		}
	}
}

func TestAnAuditSaysWhenItMayNotHaveTheEnd(t *testing.T) {
	t.Parallel()
	d := followtest.NewDisk(t)
	d.Put(1, "x", "v")
	d.Stamp()
	d.Show()
	// The only witness says that its log ends at a certified batch.
	d.Troubles = func(_ int, m wire.Message) followtest.Trouble {
		if _, ok := m.(*wire.Query); ok {
			return followtest.Trouble{Lacks: 1}
		}
		return followtest.Trouble{}
	}
	followtest.Serve(t, 1, d)
	a := audit.New(d.File, audit.Terms{})
	if err := a.Live(t.Context(), d.Client(cluster.Reader, 0), nil, false); err != nil || !a.Report().Runs[0].Stalled {
		t.Errorf("%+v, %v", a.Report().Runs, err)
	}
}
