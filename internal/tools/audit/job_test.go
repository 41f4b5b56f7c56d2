package audit_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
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
	versions "github.com/lockledger/lockledger/internal/protocol/job"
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
	return disputedWith(t, lt.Commit(1, "", "own-value"))
}

func disputedWith(t *testing.T, commit wire.Op) (*scene, *exhibit.Exhibit) {
	s := newScene(t)
	holder, c := s.worker(2), s.client
	s.after(100, holder.frame(lt.Acquire(1, lock.Exclusive, "acct")))
	c.next = wire.Timing{LastOp: 2, Waits: []wire.Wait{{Ops: 1, Took: 30e6, Opens: true}, {Ops: 1, Opens: true}}}
	s.after(1, c.frame(lt.Acquire(1, lock.Exclusive, wire.OncePrefix+"pay-7", "acct"), lt.Acquire(2, lock.Exclusive, "other-name")))
	c.hears(2)
	s.after(7, holder.frame(lt.Commit(1, "own-value")))
	c.hears(100)
	s.after(1, c.frame(lt.Commit(2, "other-value"), commit))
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

func TestAnExhibitShowsAnEarlyCommitLikeAnyOther(t *testing.T) {
	id, acct := wire.Content{Name: []byte(wire.OncePrefix + "pay-7")}, wire.Content{Name: []byte("acct"), HasValue: true, Value: []byte("own-value")}
	early := lt.Commit(1, "", "own-value")
	early.Verb, early.Hash = wire.CommitIf, wire.Basis{}.Add(new(id.Hash()), versions.Unwritten(0)).Add(new(acct.Hash()), 1).Hash()
	steps := func(s *scene, made *exhibit.Exhibit) (steps []string) {
		for _, step := range must(exhibit.Check(s.File, codec.Append(nil, made))).Attempts[0].Steps {
			steps = append(steps, fmt.Sprint(step.Kind, *step.ReplyMS))
		}
		return steps
	}
	if got, want := steps(disputedWith(t, early)), steps(disputed(t)); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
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

// beforeAnOutage makes the exhibit of a job whose batch is certified only with the next, 13 s later. The last of the three witnesses was paused.
func beforeAnOutage(t *testing.T, tellers int) (_ *lt.Log, _ *exhibit.Exhibit, seen int64) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	l.Stamp(l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, "")))
	seen = l.Now
	l.Now += int64(13 * time.Second)
	l.Append(wire.Body{Frames: []wire.Frame{l.Worker(2).Frame(lt.Acquire(1, lock.Exclusive, "other-name"))}})
	stretch := followtest.Stretch(l, 1, 4)
	for n, at := range []int64{seen, seen, l.Now}[:tellers] {
		followtest.Time(l, stretch, n, func(uint64) wire.Handled { return wire.Handled{Seen: at, Signed: at} })
	}
	s := newShelf(t, l)
	s.add(stretch)
	found, _ := s.job(nil)
	return l, &found.Exhibit, seen
}

func TestAMakerCannotTakeOutAStepsTime(t *testing.T) {
	l, made, seen := beforeAnOutage(t, 3)
	all := made.Times
	for left := range 4 {
		made.Times = all[3-left:]
		job, err := exhibit.Check(l.File, codec.Append(nil, made))
		if (err == nil) != (left >= 2) {
			t.Errorf("with the times of %d witnesses: %v", left, err)
		} else if err == nil {
			step := job.Attempts[0].Steps[0]
			if !step.Certified.IsZero() || step.NoEarlierThan.UnixNano() != seen ||
				left == 3 && (step.Seen.UnixNano() != seen || step.NoLaterThan.UnixNano() != l.Now) ||
				left == 2 && (step.SeenNoLaterThan.UnixNano() != l.Now || !step.NoLaterThan.IsZero()) {
				t.Errorf("with the times of %d witnesses: %+v", left, step)
			}
		}
	}
}

// allows reports whether a time, or else whichever of its bounds are known, is true to within a second.
func allows(truth, exact, earliest, latest time.Time) bool {
	return cmp.Or(exact, earliest, truth).Sub(truth) <= time.Second && truth.Sub(cmp.Or(exact, latest, truth)) <= time.Second
}

func TestAWrongClockMovesNoTimeInAnExhibit(t *testing.T) {
	const far = 20 * time.Second
	for name, c := range map[string]struct {
		off              []time.Duration
		tellers, later   int // how many witnesses give times, and how many batches come before the certificate
		earliest, latest time.Duration
	}{
		"a signer is fast":                         {[]time.Duration{far, 0, 0, 0, 0}, 5, 0, 0, 0},
		"a signer is slow":                         {[]time.Duration{-far, 0, 0, 0, 0}, 5, 0, -far, 0},
		"and two witnesses are distant":            {[]time.Duration{-far, 0, 0, far / 100, far / 100}, 5, 0, -far, 0},
		"two are fast, and one is held up as long": {[]time.Duration{0, far, far, 0, far}, 5, 0, 0, far},
		"and two are down":                         {[]time.Duration{-far, 0, 0}, 3, 0, -far, 0},
		"and none has times":                       {[]time.Duration{-far, 0, 0}, 0, 0, -far, 0},
		"two are fast and one held up":             {[]time.Duration{0, far, 0, far, far / 4}, 5, 1, 0, far / 4},
		"a signer of a later batch is slow":        {[]time.Duration{-far, 0, 0}, 0, 1, -far, 0},
	} {
		s := newScene(t)
		s.Now -= int64(far) // the worker goes by the slow clock too
		s.client.next = wire.Timing{LastOp: 1, Waits: []wire.Wait{{Ops: 1, Opens: true}, {Ops: 1}}}
		frame := s.client.frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, ""))
		s.Now += int64(far)
		s.after(1, frame)
		for range c.later {
			s.Append(wire.Body{})
		}
		kept, now, last := newShelf(t, s.Log), time.Unix(0, s.Now), len(s.Batches)
		kept.add(followtest.Skew(s.Log, followtest.Stretch(s.Log, 1, last), c.tellers, c.off...))
		s.client.hears(2)
		s.Append(wire.Body{Frames: []wire.Frame{s.client.frame()}})
		kept.add(followtest.Stretch(s.Log, last+1, last+1))
		_, job := kept.job(nil)
		a := job.Attempts[0]
		step := a.Steps[0]
		if cmp.Or(step.Seen, step.SeenNoEarlierThan, now.Add(-far)).Sub(now) != c.earliest || cmp.Or(step.Seen, step.SeenNoLaterThan).Sub(now) != c.latest ||
			c.earliest == 0 && now.Sub(cmp.Or(a.Called, a.CalledNoEarlierThan)) > time.Second || c.earliest == 0 && c.latest == 0 && a.Called.IsZero() {
			t.Errorf("%s: at %v, a call of %v has %+v", name, now, a.Called, step)
		}
		if !allows(now, step.Certified, step.NoEarlierThan, step.NoLaterThan) || !allows(now, a.Called, a.CalledNoEarlierThan, a.CalledNoLaterThan) {
			t.Errorf("%s: the call and its certificate were at %v, and it has %+v", name, now, a)
		}
	}
}

// Its worker has set its clock by the slow signer's, and has yet to report the reply.
func TestAnUnconfirmedCallIsNotDatedByASlowClock(t *testing.T) {
	const slow = 20 * time.Second
	s := newScene(t)
	s.Now -= int64(slow)
	s.client.next = wire.Timing{LastOp: 1, Waits: []wire.Wait{{Ops: 1, Opens: true}, {Ops: 1}}}
	frame := s.client.frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, ""))
	s.Now += int64(slow)
	s.after(1, frame)
	kept := newShelf(t, s.Log)
	kept.add(followtest.Skew(s.Log, followtest.Stretch(s.Log, 1, len(s.Batches)), 5, -slow, 0, 0, 0, 0))
	_, job := kept.job(nil)
	a := job.Attempts[0]
	if seen := a.Steps[0].SeenNoLaterThan; !a.Called.IsZero() || !a.CalledNoEarlierThan.IsZero() || !a.CalledNoLaterThan.Equal(seen) || seen.Sub(a.CalledUnconfirmed) < slow {
		t.Errorf("%+v", a)
	}
}

func TestAnExhibitDatesACallNoMoreExactlyThanItIsKnown(t *testing.T) {
	const far, unreported = 20_000, -1
	for name, c := range map[string]struct {
		off, before, after int64 // the worker's clock, and the milliseconds of the round before and after the batch
		called, bounded    bool
	}{
		"prompt":                       {0, 1, 2, true, false},
		"prompt and unreported":        {0, 1, unreported, true, false},
		"with its reply late":          {0, 1, far, true, false},
		"held up":                      {0, far, 2, true, true},
		"held up and unreported":       {0, far, unreported, false, true},
		"slow":                         {-far, 1, 2, true, false},
		"slow, with its reply late":    {-far, 1, far / 2, false, true},
		"slow, with its reply later":   {-far, 1, far * 2, true, true},
		"fast":                         {far, 1, 2, true, false},
		"fast and held up":             {far, far / 2, 2, false, true},
		"fast, held up and unreported": {far, far / 2, unreported, false, true},
	} {
		s := newScene(t)
		called := time.Unix(0, s.Now-5*ms)
		s.client.Timing = &wire.Timing{Clock: s.clock(), LastOp: 1, Waits: []wire.Wait{{Ops: 1, Took: 5 * time.Millisecond, Opens: true}}}
		s.after(c.before, s.client.Raw(s.Now+c.off*ms, lt.Encode(lt.Acquire(1, lock.Exclusive, jobName))))
		kept, last := newShelf(t, s.Log), len(s.Batches)
		kept.add(followtest.Stretch(s.Log, 1, last))
		if c.after != unreported {
			s.client.hears(c.after)
			s.Append(wire.Body{Frames: []wire.Frame{s.client.frame()}})
			kept.add(followtest.Stretch(s.Log, last+1, last+1))
		}
		_, job := kept.job(nil)
		a := job.Attempts[0]
		right := a.Called.Sub(called).Abs() <= 3*time.Millisecond
		if c.bounded {
			right = !a.CalledNoEarlierThan.After(called) && !a.CalledNoLaterThan.Before(called) && a.CalledNoEarlierThan.IsZero() == (c.after == unreported)
		}
		if !right || a.Called.IsZero() == c.called || a.CalledUnconfirmed.IsZero() == c.bounded {
			t.Errorf("%s: a call of %v is shown as %+v", name, called.UTC(), a)
		}
	}
}

func TestAMakerCannotChooseALaterCertificate(t *testing.T) {
	l, made, _ := beforeAnOutage(t, 0)
	if bytes.Contains(codec.Append(nil, made), []byte("other-name")) {
		t.Error("an outline shows a frame")
	}
	l.Now += int64(time.Hour)
	later, p := l.Stamp(), &made.Parts[0]
	p.Headers, p.Certificate = append(p.Headers, later.Header), l.Settle(later.Position()).Certificate
	for name, body := range map[string]*wire.Body{"a false": {}, "its": &later.Body} {
		altered := *made
		altered.Outlines = append(slices.Clone(made.Outlines), body.Outline())
		if _, err := exhibit.Check(l.File, codec.Append(nil, &altered)); err == nil {
			t.Errorf("it verifies with %s outline", name)
		}
	}
}

// The only certificate is that of the next batch, which carries another shard's writes.
func TestAnExhibitThatNoWitnessDatesShowsNoValue(t *testing.T) {
	fixture := cluster.Generate(1, 3, 1, 2)
	home := fixture.File.ShardOf([]byte(jobName))
	l, other := lt.NewShard(t, fixture, home), lt.NewShard(t, fixture, 1-home)
	c := l.Worker(1)
	c.Timing = &wire.Timing{LastOp: 1, Waits: []wire.Wait{{Ops: 1, Opens: true}}}
	called := l.Now
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, jobName), lt.Commit(1, "")))
	parcel := wire.Parcel{To: home, Facts: []wire.Fact{{
		Kind: wire.Committed, Home: wire.Ref{Shard: other.Shard}, Pin: wire.Ref{Shard: home}, Writes: wire.PackWrites([]wire.Write{{Value: []byte("other-value")}}),
	}}}
	from := other.Stamp().Header
	from.Root = parcel.Leaf()
	l.Now += int64(13 * time.Second)
	l.Append(wire.Body{Carried: []wire.Carried{{Parcel: parcel, Headers: []wire.Header{from}, Certificate: other.Settle(from.Position(l.File.ID)).Certificate}}})
	s := newShelf(t, l)
	s.add(followtest.Stretch(l, 1, 4))
	found, _ := s.job(nil)
	if len(found.Undated) != 1 || found.Undated[0].Batch != 3 || found.Undated[0].NoLaterThan.UnixNano() != l.Now {
		t.Errorf("its maker is told %+v", found.Undated)
	}
	path := filepath.Join(t.TempDir(), "exhibit")
	if err := found.Save(path); err != nil {
		t.Fatal(err)
	}
	saved := must(os.ReadFile(path))
	if bytes.Contains(saved, []byte("other-value")) {
		t.Error("an exhibit with another shard's writes was saved")
	}
	a := must(exhibit.Check(l.File, saved)).Attempts[0]
	step := a.Steps[1]
	if step.Kind != "written" || !step.TimeWithheld || a.CalledUnconfirmed.UnixNano() != called ||
		step.When != (exhibit.When{}) || !cmp.Or(a.Called, a.CalledNoEarlierThan, a.CalledNoLaterThan).IsZero() {
		t.Errorf("%+v", a)
	}
	found.Withheld[0]++
	if _, err := exhibit.Check(l.File, codec.Append(nil, &found.Exhibit)); err == nil {
		t.Error("it verifies without saying that the time is withheld")
	}
}

func TestWithOneShardAMakerCannotWithholdATime(t *testing.T) {
	l, made, seen := beforeAnOutage(t, 3)
	made.Withheld = []uint64{3}
	if step := must(exhibit.Check(l.File, codec.Append(nil, made))).Attempts[0].Steps[0]; step.TimeWithheld || step.Seen.UnixNano() != seen {
		t.Errorf("a time that is proved is shown as %+v", step)
	}
	made.Times = nil
	if _, err := exhibit.Check(l.File, codec.Append(nil, made)); err == nil {
		t.Error("it verifies without the time")
	}
}

// The exhibit is the one that an honest maker has if most witnesses were down when the log was read.
func TestAMakerCannotPassOffAKnownTimeAsUnknown(t *testing.T) {
	l, honest, _ := beforeAnOutage(t, 3)
	honest.Times, honest.Outlines = nil, []wire.Outline{l.Batches[3].Body.Outline()}
	job, err := exhibit.Check(l.File, codec.Append(nil, honest))
	knownbug.Shows(t, "exhibit-can-be-altered", err == nil && job.Attempts[0].Steps[0].Seen.IsZero(), "a step just before an outage verifies with only the outage's end as its bound")
}
