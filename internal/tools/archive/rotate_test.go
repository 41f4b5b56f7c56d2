package archive

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// spanned has files of four batches up to 14, an hour apart, and states inside them, at batches 4, 8 and 12.
func spanned(t *testing.T) (*Writer, *lt.Log) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	keeper, err := Keep(t.TempDir(), l.File)
	check(t, err)
	t.Cleanup(keeper.Close)
	w, err := keeper.writer(0)
	check(t, err)
	check(t, w.Begin(ledger.New(l.File, 0)))
	check(t, w.add(followtest.Stretch(l, 1, 2)))
	check(t, w.Flush())
	c := l.Worker(1)
	for index := 3; index <= 14; index++ {
		l.Stamp(c.Frame(lt.Acquire(uint64(index), lock.Exclusive, fmt.Sprint("\x00job-", index%10))))
		switch index % 4 {
		case 0:
			size, err := w.write(stateName(uint64(index)), kindState, l.Ledger.Save)
			check(t, err)
			w.beginSpan(uint64(index), size)
		case 2:
			l.Now += int64(time.Hour)
			check(t, w.add(followtest.Stretch(l, index-3, index)))
			check(t, w.Flush())
		}
	}
	return w, l
}

func replayed(t *testing.T, a *Archive) (first, last uint64) {
	t.Helper()
	if _, err := (follow.Scope{File: a.file, Archive: a}).Steps(t.Context(), 0, func(s *follow.Step) error {
		if last = s.Header.Index; first == 0 {
			first = last
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return first, last
}

func TestALookUpStartsAtTheNearestState(t *testing.T) {
	w, l := spanned(t)
	for want, view := range map[uint64]*Archive{1: w.a.After(3), 5: w.a.After(7), 13: w.a.After(12), 9: w.a.Since(time.Unix(0, l.Now).Add(-time.Minute))} {
		if first, last := replayed(t, view); first != want || last != 14 {
			t.Errorf("it replays %d to %d, want from %d", first, last, want)
		}
	}
	for id, want := range map[string][]Batches{"job-3": {{3, 6}, {11, 14}}, "job-7": {{7, 10}}, "job": nil} {
		if got, err := w.a.Job([]byte("\x00" + id)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s is in %v, %v", id, got, err)
		}
	}
}

func TestALookUpMissesNoIDForALostFile(t *testing.T) {
	for name, lose := range map[string]func(table, log string) error{
		"its table": func(table, _ string) error { return os.Remove(table) },
		"its log":   func(_, log string) error { return os.Remove(log) },
		"both":      func(table, log string) error { return errors.Join(os.Remove(table), os.Remove(log)) },
	} {
		for first, batch := range map[uint64]uint64{3: 4, 7: 7, 11: 12} {
			w, _ := spanned(t)
			check(t, lose(w.a.path(0, fileName(filesJobs, first)), w.a.path(0, logName(first))))
			got, err := w.a.Job(fmt.Append(nil, "\x00job-", batch%10))
			if err != nil || !slices.ContainsFunc(got, func(b Batches) bool { return b.First <= batch && batch <= b.Last }) {
				t.Errorf("without %s, the id of batch %d is in %v, %v", name, batch, got, err)
			}
		}
	}
}

func TestRotationDropsOnlyWhatIsBeyondItsLimits(t *testing.T) {
	w, l := spanned(t)
	// As if the last batch were from now.
	for i, s := range w.run().Spans {
		w.run().Spans[i].Time = s.Time.Add(time.Since(time.Unix(0, l.Now)))
	}
	for _, c := range []struct {
		limits       Limits
		first        uint64
		states, logs []uint64
	}{
		{Limits{Keep: 3 * time.Hour, Size: sizeOf(w.runs)}, 1, []uint64{4, 8, 12}, []uint64{1, 3, 7, 11}},
		{Limits{Size: sizeOf(w.runs) - 1}, 5, []uint64{4, 8, 12}, []uint64{3, 7, 11}},
		{Limits{Keep: 30 * time.Minute}, 9, []uint64{8, 12}, []uint64{7, 11}},
		{Limits{Size: 1}, 13, []uint64{12}, []uint64{11}},
	} {
		if err := w.rotate(c.limits); err != nil {
			t.Fatal(err)
		}
		states, _ := w.a.list(0, filesState)
		logs, _ := w.a.list(0, filesLog)
		if first, last := replayed(t, w.a); first != c.first || last != 14 || !slices.Equal(states, c.states) || !slices.Equal(logs, c.logs) {
			t.Errorf("%+v leaves batches %d to %d, the states %v and the logs %v", c.limits, first, last, states, logs)
		}
	}
}

func TestOneWrongClockNeitherAgesLogNorKeepsIt(t *testing.T) {
	for name, c := range map[string]struct {
		age, off time.Duration // of the first file, and of one clock then
		tellers  int
		first    uint64
	}{
		"slow":                       {time.Minute, -2 * time.Hour, 3, 1},
		"slow, and nobody has times": {time.Minute, -2 * time.Hour, 0, 1},
		"fast":                       {2 * time.Hour, 24 * time.Hour, 3, 3},
		"fast, and nobody has times": {2 * time.Hour, 24 * time.Hour, 0, 3},
	} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		keeper, err := Keep(t.TempDir(), l.File)
		check(t, err)
		defer keeper.Close()
		w, err := keeper.writer(0)
		check(t, err)
		check(t, w.Begin(ledger.New(l.File, 0)))
		l.Now = time.Now().Add(-c.age).UnixNano()
		check(t, w.add(followtest.Stretch(l, 1, 2)))
		size, err := w.write(stateName(2), kindState, l.Ledger.Save)
		check(t, errors.Join(err, w.Flush()))
		w.beginSpan(2, size)
		l.Append(wire.Body{})
		l.Append(wire.Body{})
		check(t, w.add(followtest.Skew(l, followtest.Stretch(l, 3, 3), c.tellers, c.off, 0, 0)))
		check(t, errors.Join(w.add(followtest.Stretch(l, 4, 4)), w.Flush()))
		if first, _ := replayed(t, w.a.Since(time.Unix(0, l.Now).Add(-time.Second))); first != 1 {
			t.Errorf("%s: a period that has all the log starts at batch %d", name, first)
		}
		check(t, w.rotate(Limits{Keep: time.Hour}))
		if first, _ := replayed(t, w.a); first != c.first {
			t.Errorf("%s: it keeps the log from batch %d", name, first)
		}
	}
}

func TestASearchGoesOnPastATableThatRotationTakes(t *testing.T) {
	w, _ := spanned(t)
	check(t, w.rotate(Limits{Size: 1}))
	// A link to nothing is listed and cannot be opened, like a file that goes in between.
	check(t, os.Symlink("gone", w.a.path(0, fileName(filesJobs, 3))))
	if got, err := w.a.Job([]byte("\x00job-3")); err != nil || !slices.Equal(got, []Batches{{11, 14}}) {
		t.Errorf("it is in %v, %v", got, err)
	}
	check(t, os.Remove(w.a.path(0, fileName(filesJobs, 11))))
	for id, want := range map[string][]Batches{"job-3": {{11, 14}}, "job": nil} {
		if got, err := w.a.Job([]byte("\x00" + id)); err != nil || !slices.Equal(got, want) {
			t.Errorf("without a table that rotation has not reached, %s is in %v, %v", id, got, err)
		}
	}
}

func TestRotationKeepsTheLogThatTheBookNeeds(t *testing.T) {
	for _, limits := range []Limits{{Size: 1}, {Keep: time.Nanosecond}} {
		w, l := spanned(t)
		for i, s := range w.run().Spans {
			w.run().Spans[i].Time = s.Time.Add(time.Since(time.Unix(0, l.Now)) - time.Minute)
		}
		for _, c := range []struct{ needed, first uint64 }{{0, 1}, {4, 1}, {5, 5}, {12, 9}} {
			limits.Needs = func(uint16) uint64 { return c.needed }
			check(t, w.rotate(limits))
			if first, last := replayed(t, w.a); first != c.first || last != 14 {
				t.Errorf("a book that needs batch %d is left %d to %d", c.needed, first, last)
			}
		}
	}
}
