package audit_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// disputed archives a job that waits in its client, then for a lock, and then for its grant, in frames that it shares.
func disputed(t *testing.T) (*scene, *exhibit.Exhibit) {
	s := newScene(t)
	holder, c := s.worker(2), s.client
	s.after(100, holder.frame(lt.Acquire(1, lock.Exclusive, "acct")))
	c.next = wire.Timing{LastOp: 2, Waits: []wire.Wait{{Ops: 1, Took: 30e6, Opens: true}, {Ops: 1, Opens: true}}}
	s.after(1, c.frame(lt.Acquire(1, lock.Exclusive, wire.OncePrefix+"pay-7", "acct"), lt.Acquire(2, lock.Exclusive, "other-name")))
	c.hears(2)
	s.after(7, holder.frame(lt.Commit(1, "own-value")))
	c.hears(100)
	s.after(1, c.frame(lt.Commit(2, "other-value"), lt.Commit(1, "", "own-value")))
	c.hears(4)
	s.after(1, c.frame())

	keeper := must(archive.Keep(t.TempDir(), s.File))
	defer keeper.Close()
	w, _, err := keeper.Resume(t.Context(), 0)
	if err != nil || w.Begin(ledger.New(s.File, 0)) != nil || w.Add(followtest.Stretch(s.Log, 1, len(s.Batches)), s.Ledger) != nil || w.Flush() != nil {
		t.Fatal("the archive cannot be written")
	}
	if _, err := audit.Job(t.Context(), s.File, nil, keeper.Archive, "pay-"); err == nil {
		t.Error("a job that never ran is found")
	}
	return s, &must(audit.Job(t.Context(), s.File, nil, keeper.Archive, "pay-7")).Exhibit
}

func TestAnExhibitShowsAJobsTimesAndNoValue(t *testing.T) {
	s, made := disputed(t)
	encoded := codec.Append(nil, made)
	job := must(exhibit.Check(s.File, encoded))
	type row struct {
		kind  string
		reply float64
	}
	var got []row
	for _, step := range job.Attempts[0].Steps {
		got = append(got, row{step.Kind, *step.ReplyMS})
	}
	if want := []row{{"taken", 33}, {"queued", 33}, {"granted", 140}, {"written", 5}, {"written", 5}}; !slices.Equal(got, want) || job.Attempts[0].UnsentMS != 30 {
		t.Errorf("got %v, want %v", got, want)
	}
	for _, secret := range []string{"own-value", "other-value", "other-name"} {
		if bytes.Contains(encoded, []byte(secret)) {
			t.Errorf("it shows %s", secret)
		}
	}
}

func TestNoChangeToAnExhibitAltersWhatItShows(t *testing.T) {
	s, made := disputed(t)
	encoded := codec.Append(nil, made)
	honest := must(exhibit.Check(s.File, encoded))
	for i := 0; i < len(encoded); i += 3 {
		encoded[i] ^= 1
		if job, err := exhibit.Check(s.File, encoded); err == nil && !reflect.DeepEqual(job, honest) {
			t.Fatalf("with byte %d changed it shows %+v", i, job.Attempts[0])
		}
		encoded[i] ^= 1
	}
	// Without the first report, a later one must not pass for it.
	made.Parts[2].Frames = nil
	if job := must(exhibit.Check(s.File, codec.Append(nil, made))); job.Attempts[0].Steps[0].ReplyMS != nil {
		t.Errorf("the receipt took %v ms", *job.Attempts[0].Steps[0].ReplyMS)
	}
}

func TestAnExhibitThatIsRearrangedIsRefused(t *testing.T) {
	for name, alter := range map[string]func(e *exhibit.Exhibit, p *exhibit.Part){
		"a part twice":    func(e *exhibit.Exhibit, p *exhibit.Part) { e.Parts = slices.Insert(e.Parts, 0, *p) },
		"an entry twice":  func(_ *exhibit.Exhibit, p *exhibit.Part) { p.Entries = append(p.Entries, p.Entries[1]) },
		"entries swapped": func(_ *exhibit.Exhibit, p *exhibit.Part) { slices.Reverse(p.Entries) },
	} {
		s, made := disputed(t)
		alter(made, &made.Parts[0])
		if _, err := exhibit.Check(s.File, codec.Append(nil, made)); err == nil {
			t.Errorf("it verifies with %s", name)
		}
	}
}

func TestAMakerCanLeaveOutAStepsTimeButNotMoveIt(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	l.Stamp(l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, "")))
	seen := l.Now
	l.Now += int64(13 * time.Second)
	l.Append(wire.Body{})
	stretch := followtest.Stretch(l, 1, 4)
	for n, at := range []int64{seen, seen, l.Now} { // the last witness was paused
		followtest.Time(l, stretch, n, func(uint64) wire.Handled { return wire.Handled{Seen: at} })
	}
	s := newShelf(t, l)
	s.add(stretch)
	found, _ := s.job(nil)
	for all := found.Times; len(all) > 0; all = all[1:] {
		found.Times = all
		step := must(exhibit.Check(l.File, codec.Append(nil, &found.Exhibit))).Attempts[0].Steps[0]
		if len(all) == 3 && step.Certified.UnixNano() != seen || len(all) < 3 && !step.Certified.IsZero() {
			t.Errorf("with the times of %d witnesses: %+v", len(all), step)
		}
		if len(all) == 1 {
			knownbug.Shows(t, "exhibit-can-be-altered", step.Certified.IsZero(), "an exhibit verifies after its step's time was taken out")
		}
	}
}
