package book

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// horizons are what the witnesses would say now.
func (b *bank) horizons() map[uint16]horizon {
	all := map[uint16]horizon{}
	for shard, l := range b.logs {
		all[uint16(shard)] = horizon{asked: l.Ledger.Tip().Index}
	}
	return all
}

// payDated makes a job in shard 0 whose id the cluster can forget.
func (b *bank) payDated(id string) {
	b.op++
	op := lt.Add(b.op, wire.NoWindow, wire.OncePrefix+id, b.name("rent/", 0))
	op.Terms = []wire.Terms{{Issued: b.now}}
	b.stamp(0, op)
}

// forget has shard 0 forget its dated ids.
func (b *bank) forget() {
	l := b.logs[0]
	first := len(l.Batches) + 1
	l.Age(l.File.Retention + wire.OnceWindow + 3*time.Second)
	b.workers[0] = l.Worker(2)
	b.now, b.sources[0] = max(b.now, l.Now), append(b.sources[0], followtest.Stretch(l, first, len(l.Batches)))
}

// skipTo makes a gap in an archive, which goes on after so many stretches of a shard.
func (b *bank) skipTo(dir string, shard uint16, stretches int) {
	keeper, err := archive.Keep(dir, b.File)
	check(b.t, err)
	defer keeper.Close()
	w, _, err := keeper.Resume(b.t.Context(), shard)
	check(b.t, err)
	l := ledger.New(b.File, shard)
	replay := follow.NewReplay(b.t.Context(), b.File, shard, l, b.sources[shard].After(0))
	defer replay.Close()
	check(b.t, replay.To(b.sources[shard][stretches-1].Settlement.Position.Index))
	check(b.t, w.Begin(l))
}

// troubled archives and books the logs piecemeal. A shard's archive may have a gap or end early, and its book may lose files.
func (b *bank) troubled(rng *rand.Rand) *archive.Archive {
	const rounds = 5
	dir, had := b.t.TempDir(), make([]followtest.Source, len(b.sources))
	var a *archive.Archive
	for round := 1; round <= rounds; round++ {
		for shard, source := range b.sources {
			end := len(source) * round / rounds
			if skipped := len(had[shard]) + 1 + rng.IntN(4); round > 1 && skipped < end && rng.IntN(10) == 0 {
				b.skipTo(dir, uint16(shard), skipped)
			} else if round == rounds && rng.IntN(4) == 0 {
				end -= 1 + rng.IntN(end-len(had[shard]))
			}
			had[shard] = source[:end]
		}
		archivetest.Extend(b.t, dir, b.File, archivetest.Shape{PerFile: 4, PerSpan: 9}, had...)
		var err error
		a, err = archive.Open(dir, b.File)
		if check(b.t, err); round < rounds || rng.IntN(3) > 0 {
			writeBook(b.t, a)
		}
	}
	for _, path := range volumesOf(b.t, a) {
		if rng.IntN(12) == 0 {
			check(b.t, os.Remove(path))
		}
	}
	return a
}

func TestEachWayOfAskingGivesAllThatWasAcknowledgedOrRefuses(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	verdicts := map[string]int{}
	for seed := range uint64(12) {
		b, rng := newBank(t), rand.New(rand.NewPCG(seed, 7))
		rent := b.name(wire.OncePrefix+"rent", 0)[1:]
		b.payDated(rent)
		b.forget()
		b.idle()
		start := b.now
		b.settle(rng, 4)
		// The workers of these die after their decisions. The first is finished late, and the second never.
		b.home = 0
		finish := b.decide(b.name(wire.OncePrefix+"late", 1)[1:], b.name("late/", 0), b.name("late/", 2))
		b.settle(rng, 1+rng.IntN(3))
		finish()
		b.payDated(rent)
		b.settle(rng, rng.IntN(3))
		b.home = 0
		b.decide(b.name(wire.OncePrefix+"stuck", 2)[1:], b.name("stuck/", 0), b.name("stuck/", 1))
		for range rng.IntN(6) {
			b.idle()
		}
		a := b.troubled(rng)
		for way, r := range map[string]*Reader{
			"served":    {Archive: a, OnlyBook: true, horizons: b.horizons()},
			"witnesses": {Archive: a, horizons: b.horizons(), asked: 1 << 62},
			"running":   {Archive: a, asked: b.now - int64(2*time.Second)},
		} {
			for name := range b.posted {
				times := []int64{start + rng.Int64N(b.now-start), b.posted[name][0].time + 1}
				slices.Sort(times)
				for _, p := range []books.Period{{From: start}, {From: start, To: times[0]}, {From: start, To: times[1]}, {From: times[0], To: b.now + 1}} {
					lines, _, reach, err := statement(t, r, books.Question{Name: name, Period: p, UpToGap: r.OnlyBook})
					check(t, err)
					_, whole := reach.Covers(p)
					verdicts[fmt.Sprint(way, " statement ", whole)]++
					want := b.within(name, p)
					if way == "running" { // which need not have what came after the question
						lines = slices.DeleteFunc(lines, func(l posting) bool { return b.posted[name][l.version-1].time > r.asked })
						want = slices.DeleteFunc(want, func(l posting) bool { return l.time > r.asked })
					}
					if whole && !slices.EqualFunc(lines, want, func(a, b posting) bool { return a.new == b.new }) {
						t.Errorf("seed %d, %s: %s in %+v is called whole by %+v with\n%+v, and not\n%+v", seed, way, name, p, reach, lines, want)
					}
				}
			}
			for id := range b.jobs {
				jobs, reach, err := r.Jobs(t.Context(), id, false)
				check(t, err)
				_, whole := reach.CoversJobs(jobs)
				if verdicts[fmt.Sprint(way, " job ", whole)]++; whole && len(jobs) == 0 && (way != "running" || b.jobs[id][0].time <= r.asked) {
					t.Errorf("seed %d, %s: %+v denies the job %s", seed, way, reach, id)
				}
			}
			jobs, reach, err := r.Jobs(t.Context(), rent, false)
			check(t, err)
			_, whole := reach.CoversJobs(jobs)
			if verdicts[fmt.Sprint(way, " reused id ", whole)]++; whole && (len(jobs) == 0 || jobs[len(jobs)-1].Spent.Latest < start) {
				t.Errorf("seed %d, %s: %+v gives %d uses of an id, without the last", seed, way, reach, len(jobs))
			}
		}
	}
	if len(verdicts) != 18 {
		t.Errorf("some ways never answer, or never refuse: %v", verdicts)
	}
}

func TestAPinThatIsOpenAtAGapMayHideAWriteFromBeforeIt(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	payee := b.name("acct/", 1)
	finish := b.decide(b.name(wire.OncePrefix, 0)[1:], b.name("acct/", 0), payee)
	p := books.Period{From: b.now - 1, To: b.now + 1}
	b.idle()
	dir := archivetest.Write(t, b.File, shape, b.sources...)
	finish()
	b.skipTo(dir, 1, len(b.sources[1]))
	b.idle()
	archivetest.Extend(t, dir, b.File, shape, b.sources...)
	a, err := archive.Open(dir, b.File)
	check(t, err)
	lines, _, reach, err := statement(t, &Reader{Archive: a}, books.Question{Name: payee, Period: p})
	if lacks, _ := reach.Covers(p); err != nil || len(lines) > 0 || len(lacks.Gaps) != 1 {
		t.Errorf("the lines are %+v, and it lacks %+v (%v)", lines, lacks, err)
	}
}

func TestACheckTellsOfLogThatTheBookLacks(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	b.settle(rand.New(rand.NewPCG(6, 0)), 3)
	a := b.grow()
	files, err := filepath.Glob(filepath.Join(a.Dir(), "book-0", "0*"))
	check(t, err)
	for lost, fails := range map[int]bool{0: false, 1: true, len(files) - 1: false} {
		check(t, os.Rename(files[lost], files[lost]+"-lost"))
		if checked, err := Check(t.Context(), a); (err != nil) != fails || err == nil && len(checked.Lacks) != 1 {
			t.Errorf("without file %d of %d the check gives %+v, %v", lost, len(files), checked, err)
		}
		check(t, os.Rename(files[lost]+"-lost", files[lost]))
	}
	b.now += int64(2 * usualLag)
	b.idle()
	archivetest.Extend(t, a.Dir(), b.File, shape, b.sources...)
	if checked, err := Check(t.Context(), a); err == nil {
		t.Errorf("a book that stopped long ago passes with %+v", checked)
	}
	writeBook(t, a)
	if checked, err := Check(t.Context(), a); err != nil || len(checked.Lacks) > 0 {
		t.Errorf("a whole book gives %+v, %v", checked, err)
	}
}

func TestAStatementRestsOnNoTimeOfTheIndex(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	name := b.name("acct/", 0)
	b.idle()
	b.decide(b.name(wire.OncePrefix, 0)[1:], name)
	q := books.Question{Name: name, Period: books.Period{From: b.now, To: b.now + 1}}
	for range 3 * shape.PerSpan {
		b.stamp(0)
	}
	a := b.archive()
	path, index := filepath.Join(a.Dir(), "shard-0", "index"), []byte(nil)
	_, err := pack.Read(path, "archive-index", func(record []byte) error { index = record; return nil })
	check(t, err)
	forged, err := pack.Create(path, "archive-index")
	check(t, err)
	check(t, forged.Add(regexp.MustCompile(`"time":"\d+`).ReplaceAll(index, []byte(`"time":"2001`))))
	_, err = forged.Commit()
	check(t, err)
	if lines, _, _, err := statement(t, &Reader{Archive: a}, q); err != nil || !slices.Equal(lines, b.posted[name]) {
		t.Errorf("the lines are %+v (%v)", lines, err)
	}
}

func TestLogAfterTheBookIsReplayedOnlyIfItIsFromBeforeTheQuestion(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	name := b.name("acct/", 0)
	b.decide(b.name(wire.OncePrefix+"a", 0)[1:], name)
	a, asked := b.archive(), b.horizons()
	writeBook(t, a)
	b.decide(b.name(wire.OncePrefix+"b", 0)[1:], name)
	archivetest.Extend(t, a.Dir(), b.File, shape, b.sources...)
	for want, horizons := range map[int]map[uint16]horizon{1: asked, 2: b.horizons()} {
		r := &Reader{Archive: a, horizons: horizons, enough: map[uint16]uint64{0: horizons[0].asked}}
		if lines, _, reach, err := statement(t, r, books.Question{Name: name}); err != nil || len(lines) != want || !reach.Current {
			t.Errorf("%d lines were acknowledged, and it gives %+v up to %+v (%v)", want, lines, reach, err)
		}
	}
}

func TestAnOpenPinNeedsAllOfItsHomesLog(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	id, payee := b.name(wire.OncePrefix, 1)[1:], b.name("acct/", 1)
	b.decide(id, b.name("acct/", 0), payee)
	decision, q := b.logs[0].Ledger.Tip().Index, books.Question{Name: payee, Period: books.Period{To: b.now + 1}}
	for range 4 {
		b.idle()
	}
	a := b.grow()
	home := shelfOf(a, 0)
	volumes, _, err := home.list()
	check(t, err)
	// First the home's book has a hole there, and then it ends there.
	for _, v := range slices.DeleteFunc(volumes, func(v spine) bool { return v.Last < decision }) {
		check(t, os.Remove(home.path(v)))
		r := &Reader{Archive: a, OnlyBook: true, horizons: b.horizons()}
		_, _, reach, err := statement(t, r, q)
		check(t, err)
		jobs, ofJob, err := r.Jobs(t.Context(), id, false)
		check(t, err)
		_, whole := reach.Covers(q.Period)
		if _, denied := ofJob.CoversJobs(jobs); whole || denied {
			t.Errorf("without the home's batches up to %d, a statement reaches %+v, and a job %+v", v.Last, reach, ofJob)
		}
	}
}
