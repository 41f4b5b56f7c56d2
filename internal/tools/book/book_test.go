package book

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// answersAsPosted asks for some periods and jobs, and holds the answers and their proofs against what the bank wrote.
func (b *bank) answersAsPosted(t *testing.T, r *Reader, rng *rand.Rand, questions int) {
	t.Helper()
	start := b.posted["acct/0"][0].time - int64(20*time.Second)
	for n := range questions {
		from := start + rng.Int64N(b.now-start-int64(5*time.Second))/int64(time.Second)*int64(time.Second)
		q := books.Question{Name: fmt.Sprint("acct/", rng.IntN(6)), Period: books.Period{From: from, To: min(from+rng.Int64N(int64(time.Minute))+1, b.now-int64(3*time.Second))}, Around: n%2 == 0}
		if n < 2 {
			q.Period = books.Period{}
		}
		lines, proved, reach, err := statement(t, r, q)
		check(t, err)
		all := b.posted[q.Name]
		if want := b.within(q.Name, q.Period); !slices.Equal(lines, want) || len(reach.Gaps) > 0 || reach.Time < q.To {
			t.Fatalf("%+v gives\n%+v, up to %+v, and not\n%+v", q, lines, reach, want)
		} else if closes := q.EndsBy(all[len(all)-1].time); q.Around && (!proved.Opens || closes && !proved.Closes() || proved.Lines != len(want)) {
			t.Fatalf("%+v proves %+v", q, proved.Shows)
		}

		id := all[rng.IntN(len(all))].once
		jobs, _, err := r.Jobs(t.Context(), id, true)
		if check(t, err); len(jobs) != 1 || jobs[0].Ending() != wire.JobDone || jobs[0].Spent.Partial {
			t.Fatalf("%s gives %+v", id, jobs)
		}
		var writes []posting
		for _, l := range jobs[0].Writes {
			l.Spent, l.Elsewhere = jobs[0].Spent.Spent, jobs[0].Spent.Elsewhere
			writes = append(writes, postingOf(&l))
		}
		if unproved, err := jobs[0].Check(b.File); err != nil || len(unproved.Old) > 0 || !slices.Equal(writes, b.jobs[id]) {
			t.Fatalf("%s has written %+v, and not %+v (%+v, %v)", id, writes, b.jobs[id], unproved, err)
		}
	}
	if jobs, _, err := r.Jobs(t.Context(), "pay", false); err != nil || len(jobs) > 0 {
		t.Errorf("an id that was never used gives %+v, %v", jobs, err)
	}
}

func volumesOf(t *testing.T, a *archive.Archive) []string {
	paths, err := filepath.Glob(filepath.Join(a.Dir(), "book-*", "0*"))
	check(t, err)
	return paths
}

func TestAnswersAreTheSameWithAnyPartOfABook(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b, rng := newBank(t), rand.New(rand.NewPCG(1, 0))
	b.settle(rng, 45)
	b.answersAsPosted(t, &Reader{Archive: b.archive()}, rng, 8)

	a := b.grow()
	if !slices.ContainsFunc(volumesOf(t, a), func(path string) bool { return strings.Contains(filepath.Base(path), ".1.") }) {
		t.Fatalf("nothing was merged: %q", volumesOf(t, a))
	}
	b.answersAsPosted(t, &Reader{Archive: a, OnlyBook: true}, rng, 200)
	whole, err := Check(t.Context(), a)
	check(t, err)

	// A crash leaves whole volumes, and so does an operator who deletes damaged ones.
	for _, path := range volumesOf(t, a) {
		if rng.IntN(3) == 0 {
			check(t, os.Remove(path))
		}
	}
	b.answersAsPosted(t, &Reader{Archive: a}, rng, 8)
	writeBook(t, a)
	if again, err := Check(t.Context(), a); err != nil || again.Commits != whole.Commits {
		t.Errorf("the book had %+v, and has %+v once it is rebuilt (%v)", whole, again, err)
	}

	for _, pattern := range []string{"log-*", "state-*", "jobs-*"} {
		paths, _ := filepath.Glob(filepath.Join(a.Dir(), "shard-*", pattern))
		for _, path := range paths {
			check(t, os.Remove(path))
		}
	}
	b.answersAsPosted(t, &Reader{Archive: a}, rng, 20)
}

func TestAMergeUnderAReaderOrBeforeACrashRepeatsNoLine(t *testing.T) {
	t.Parallel()
	b, rng := newBank(t), rand.New(rand.NewPCG(2, 0))
	b.settle(rng, 12)
	a, name := b.grow(), "acct/0"
	shard := b.File.ShardOf([]byte(name))
	r, shelf := &Reader{Archive: a, OnlyBook: true}, shelfOf(a, shard)
	listed, err := r.pieces(shard)
	check(t, err)
	names, _, _ := shelf.list()
	check(t, shelf.merge(t.Context(), a, shard, names))
	b.answersAsPosted(t, r, rng, 20)

	check(t, shelf.tidy(t.Context(), a, shard, time.Unix(0, 0), nil))
	if left, replaced, _ := shelf.list(); len(left) != 1 || len(replaced) > 0 {
		t.Fatalf("%v are left, beside %v", left, replaced)
	}
	var lines []posting
	w := r.walk(books.Question{Name: name}, func(l *books.Line) error { lines = append(lines, postingOf(l)); return nil })
	if check(t, w.read(t.Context(), listed)); !slices.Equal(lines, b.posted[name]) {
		t.Errorf("a reader that had listed the old volumes gets %+v", lines)
	}
}

func TestAWriteIsDatedByItsDecisionHoweverLateItsShardSavesIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	datedByItsDecision(t, 0, 2)
	datedByItsDecision(t, 2, 0)
}

func datedByItsDecision(t *testing.T, home, pin uint16) {
	b := newBank(t)
	b.home = int(home)
	first, last := b.name("acct/", home), b.name("acct/", pin)
	finish := b.decide(b.name(wire.OncePrefix, 1)[1:], first, last)
	decided := b.now
	for range 40 {
		b.idle()
	}
	q := books.Question{Name: last, Period: books.Period{From: decided - 1, To: decided + 1}}
	for _, a := range []*archive.Archive{b.archive(), b.grow()} {
		if lines, _, reach, err := statement(t, &Reader{Archive: a}, q); err != nil || len(lines) > 0 || reach.Time >= q.To {
			t.Errorf("before the write is saved, there are the lines %+v up to %+v (%v)", lines, reach, err)
		}
		if jobs, _, err := (&Reader{Archive: a}).Jobs(t.Context(), b.posted[last][0].once, false); err != nil || len(jobs) > 0 {
			t.Errorf("before its id is saved, the job is %+v (%v)", jobs, err)
		}
		if lines, _, _, err := statement(t, &Reader{Archive: a}, books.Question{Name: first}); err != nil || len(lines) != 1 || lines[0].once != "" {
			t.Errorf("at home there are the lines %+v (%v)", lines, err)
		}
	}
	finish()
	b.idle()
	for _, a := range []*archive.Archive{b.archive(), b.grow()} {
		if lines, _, reach, err := statement(t, &Reader{Archive: a}, q); err != nil || !slices.Equal(lines, b.posted[last]) || reach.Time < q.To {
			t.Errorf("there are the lines %+v up to %+v, and not %+v (%v)", lines, reach, b.posted[last], err)
		}
	}
}

func TestAPinThatIsNotDecidedHoldsNoStatementBack(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	name := b.name("acct/", 1)
	pin := lt.Acquire(1, lock.Exclusive, name)
	pin.Verb, pin.Across = wire.Pin, &wire.Across{Home: wire.Ref{Session: b.workers[0].ID, Op: 1}}
	b.stamp(1, pin)
	q := books.Question{Name: name, Period: books.Period{To: b.now + int64(5*time.Second)}}
	for range 4 {
		b.idle()
	}
	if _, _, reach, err := statement(t, &Reader{Archive: b.grow()}, q); err != nil || reach.Time < q.To {
		t.Errorf("it reaches %+v (%v)", reach, err)
	}
}

func TestAGapIsReportedUnlessTheVersionsShowThatItHidesNothing(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	id := func() string { return b.name(fmt.Sprint(wire.OncePrefix, b.op, "-"), 0)[1:] }
	busy, quiet := b.name("busy/", 0), b.name("quiet/", 0)
	b.decide(id(), busy, quiet)
	dir := archivetest.Write(t, b.File, shape, b.sources...)
	b.decide(id(), busy)

	keeper, err := archive.Keep(dir, b.File)
	check(t, err)
	w, _, err := keeper.Resume(t.Context(), 0)
	check(t, err)
	l := ledger.New(b.File, 0)
	replay := follow.NewReplay(t.Context(), b.File, 0, l, b.sources[0].After(0))
	check(t, replay.To(b.logs[0].Ledger.Tip().Index))
	replay.Close()
	check(t, w.Begin(l))
	keeper.Close()
	b.decide(id(), busy, quiet)
	archivetest.Extend(t, dir, b.File, shape, b.sources...)

	a, err := archive.Open(dir, b.File)
	check(t, err)
	for range 2 {
		for name, gaps := range map[string]int{busy: 1, quiet: 0} {
			if lines, _, reach, err := statement(t, &Reader{Archive: a}, books.Question{Name: name}); err != nil || len(lines) != 2 || len(reach.Gaps) != gaps {
				t.Errorf("%s has the lines %+v and the gaps %+v (%v)", name, lines, reach.Gaps, err)
			}
		}
		q := books.Question{Name: busy, Period: books.Period{From: b.now}, Around: true}
		if lines, proved, _, err := statement(t, &Reader{Archive: a}, q); err != nil || len(lines) != 1 || proved.Opens {
			t.Errorf("after the gap, %+v proves %+v (%v)", lines, proved.Shows, err)
		}
		q = books.Question{Name: busy, UpToGap: true}
		if lines, _, reach, err := statement(t, &Reader{Archive: a}, q); err != nil || len(lines) != 1 || len(reach.Gaps) != 1 {
			t.Errorf("up to the gap, there are the lines %+v and the gaps %+v (%v)", lines, reach.Gaps, err)
		}
		writeBook(t, a)
	}
}

func TestAStatementGoesOnAfterAnyOfItsLines(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t)
	b.settle(rand.New(rand.NewPCG(4, 0)), 40)
	r, all := &Reader{Archive: b.grow(), OnlyBook: true}, b.posted["acct/1"]
	q := books.Question{Name: "acct/1", Period: books.Period{From: all[1].time}, Around: true, UpToGap: true}
	for n := 1; n < len(all); n++ {
		var lines []posting
		_, err := r.Statement(t.Context(), q, func(l *books.Line) error {
			if q.Has(l.When) {
				if lines = append(lines, postingOf(l)); len(lines) == 1 {
					q.After = l.Cursor()
				}
			}
			return nil
		})
		if err != nil || !slices.Equal(lines, all[n:]) {
			t.Fatalf("after %d lines come %+v (%v)", n, lines, err)
		}
	}
}

func TestAJobThatHoldsItsIDForLongIsFoundWithoutABook(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	id := b.name(wire.OncePrefix, 0)
	b.stamp(0, lt.Acquire(1, lock.Exclusive, id))
	for range 3 * shape.PerSpan {
		b.stamp(0)
	}
	b.stamp(0, lt.Commit(1, string(wire.CallOff[:])))
	if jobs, _, err := (&Reader{Archive: b.archive()}).Jobs(t.Context(), id[1:], false); err != nil || len(jobs) != 1 || jobs[0].Ending() != wire.JobCalledOff {
		t.Errorf("%+v, %v", jobs, err)
	}
}

func TestNoDamageToAVolumeChangesAnAnswer(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t)
	name := b.name("acct/", 0)
	for n := range 3 {
		b.decide(b.name(fmt.Sprint(wire.OncePrefix, n, "-"), 0)[1:], name)
	}
	a := b.archive()
	writeBook(t, a)
	path := volumesOf(t, a)[0]
	whole, err := os.ReadFile(path)
	check(t, err)
	for at := range whole {
		damaged := slices.Clone(whole)
		damaged[at] ^= 1 << (at % 8)
		if at%64 == 0 { // as when a disk has lost a block
			clear(damaged[at:min(at+64, len(damaged))])
		}
		check(t, os.WriteFile(path, damaged, 0o600))
		lines, _, _, err := statement(t, &Reader{Archive: a}, books.Question{Name: name})
		if err == nil && !slices.Equal(lines, b.posted[name]) || err != nil && !strings.Contains(err.Error(), path) {
			t.Fatalf("with byte %d changed, there are the lines %+v (%v)", at, lines, err)
		}
	}
}

func TestACheckFindsABookThatIsNotTheLogs(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	name, other := b.name("acct/", 0), b.name("other/", 0)
	b.decide(b.name(wire.OncePrefix+"a", 0)[1:], name)
	b.decide(b.name(wire.OncePrefix+"b", 0)[1:], other)
	b.stamp(0)
	earlier := func(by time.Duration) func(*scribe, *follow.Step) {
		return func(_ *scribe, step *follow.Step) {
			step.When = follow.When{Earliest: step.Earliest.Add(-by), Latest: step.Earliest.Add(-by)}
		}
	}
	for want, forge := range map[string]func(*scribe, *follow.Step){
		"": func(_ *scribe, step *follow.Step) { // as an honest keeper's may be, whose replay began elsewhere
			step.Earliest = step.Earliest.Add(-time.Second)
		},
		"another time":    earlier(1),
		"too few commits": func(s *scribe, _ *follow.Step) { s.wanted = map[string]bool{name: true} },
		"another time than the log": func(_ *scribe, step *follow.Step) {
			step.When = follow.When{Earliest: time.Unix(1, 0), Latest: time.Unix(1, 0)}
		},
		"a later end": func(_ *scribe, step *follow.Step) {
			if step.Header.Index == b.logs[0].Ledger.Tip().Index {
				step.When = follow.When{Earliest: step.Latest.Add(time.Hour), Latest: step.Latest.Add(time.Hour)}
			}
		},
		"does not list its pages": func(s *scribe, _ *follow.Step) { s.collect(-1); s.entries = nil },
	} {
		a, writer := b.archive(), new(scribe)
		_, err := follow.Scope{File: b.File, Archive: a, Begin: writer.attach}.Steps(t.Context(), 0, func(step *follow.Step) error {
			forge(writer, step)
			return writer.add(step)
		})
		d, unproved := writer.take()
		check(t, errors.Join(err, unproved))
		check(t, shelfOf(a, 0).save(&d.footer, d.content()))
		if _, err := Check(t.Context(), a); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("the check gives %v, and not %q", err, want)
		}
	}
}

func TestTheBookDropsOnlyWhatHasExpired(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	b.settle(rand.New(rand.NewPCG(3, 0)), 6)
	a := b.grow()
	shelf := shelfOf(a, 0)
	before, _, _ := shelf.list()
	check(t, shelf.tidy(t.Context(), a, 0, time.Unix(before[2].to, 0), func(uint64) {}))
	if after, _, _ := shelf.list(); !slices.Equal(after, before[2:]) {
		t.Errorf("%v are left of %v", after, before)
	}
}

// It is not parallel, since it makes every replay costly.
func TestAStatementThatIsStoppedResumes(t *testing.T) {
	defer func(was int64) { cheap = was }(cheap)
	cheap = 0
	b := newBank(t)
	name := b.name("acct/", 0)
	for n := range 2 * shape.PerSpan {
		b.decide(b.name(fmt.Sprint(wire.OncePrefix, n, "-"), 0)[1:], name)
	}
	a := b.archive()
	ctx, stop := context.WithCancel(t.Context())
	if _, err := (&Reader{Archive: a}).Statement(ctx, books.Question{Name: name}, func(*books.Line) error { stop(); return ctx.Err() }); err == nil {
		t.Fatal("it was not stopped")
	}
	check(t, os.Remove(filepath.Join(a.Dir(), "shard-0", "log-000000000001")))
	r := &Reader{Archive: a}
	if lines, _, _, err := statement(t, r, books.Question{Name: name}); err != nil || !slices.Equal(lines, b.posted[name]) || r.Progress() != 1 {
		t.Errorf("it goes on with %+v, and ends at %v (%v)", lines, r.Progress(), err)
	}
	r.Forget()
	if _, _, _, err := statement(t, r, books.Question{Name: name}); err == nil {
		t.Error("a whole answer leaves its notes behind")
	}
}
