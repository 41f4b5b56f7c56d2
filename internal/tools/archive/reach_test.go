package archive

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// counting archives a batch for each of the minutes, which sets x to its index. Each is a file, and every third is followed by a state.
func counting(t *testing.T, minutes ...int) (_ *Writer, _ *lt.Log, start time.Time) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	keeper, err := Keep(t.TempDir(), l.File)
	check(t, err)
	t.Cleanup(keeper.Close)
	w, err := keeper.writer(0)
	check(t, err)
	check(t, w.Begin(ledger.New(l.File, 0)))
	check(t, w.add(followtest.Stretch(l, 1, 2)))
	c, start := l.Worker(1), time.Unix(0, l.Now)
	for i, minute := range minutes {
		index := i + 3
		l.Now = start.Add(time.Duration(minute) * time.Minute).UnixNano()
		l.Stamp(c.Frame(lt.Acquire(uint64(index), lock.Exclusive, "x"), lt.Commit(uint64(index), fmt.Sprint(index))))
		check(t, w.add(followtest.Stretch(l, index, index)))
		check(t, w.Flush())
		if index%3 == 0 {
			size, err := w.write(stateName(uint64(index)), kindState, l.Ledger.Save)
			check(t, err)
			w.beginSpan(uint64(index), size)
		}
	}
	return w, l, start
}

func valueAt(t *testing.T, a *Archive, target follow.Target) string {
	cut, err := a.Reach(t.Context(), target)
	if err != nil {
		return err.Error()
	}
	r, _ := cut.Ledgers[0].Record([]byte("x"))
	return string(r.Value)
}

func TestAPastCutReadsOnlyTheLogNearIt(t *testing.T) {
	w, l, start := counting(t, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14)
	for index := 3; index <= 16; index++ {
		want, moment := fmt.Sprint(index), start.Add(time.Duration(index-2)*time.Minute+time.Second)
		if got := valueAt(t, w.a, follow.Target{Until: moment}); got != want && index < 16 {
			t.Errorf("after batch %d, x is %s", index, got)
		}
		cut := feed.CutID{Shards: []feed.Mark{feed.MarkOf(uint64(index), l.Batches[index-1].Position().Hash)}}
		if got := valueAt(t, w.a, follow.Target{Cut: cut}); got != want {
			t.Errorf("at the cut %v, x is %s", cut, got)
		}
	}
	if got := valueAt(t, w.a, follow.Target{ToEnd: true}); got != "16" {
		t.Errorf("at the end, x is %s", got)
	}
	for moment, want := range map[time.Duration]string{-time.Second: "begins later", time.Hour: "give --to-end"} {
		if got := valueAt(t, w.a, follow.Target{Until: start.Add(moment)}); !strings.Contains(got, want) {
			t.Errorf("%v after the start: %s", moment, got)
		}
	}
	source := &justPast{Source: &reader{Archive: w.a, at: 6, last: 16}, archive: w.a, moment: start.Add(5*time.Minute + time.Second), through: 9}
	var last uint64
	for s, err := source.Next(t.Context()); err == nil; s, err = source.Next(t.Context()) {
		last = s.Settlement.Position.Index
	}
	check(t, os.Remove(w.a.path(0, stateName(3))))
	check(t, os.Remove(w.a.path(0, logName(5))))
	if got := valueAt(t, w.a, follow.Target{Until: source.moment}); got != "7" || last != 9 {
		t.Errorf("without older log, x is %s, and it reads up to batch %d", got, last)
	}
}

func TestAMomentThatALaterSpanPassesAgainIsRefused(t *testing.T) {
	w, _, start := counting(t, 1, 2, 3, 4, 15, 16, 17, 18, 19, 20, 2, 3, 4, 5)
	if got := valueAt(t, w.a, follow.Target{Until: start.Add(150 * time.Second)}); !strings.Contains(got, "more than once") {
		t.Errorf("x is %s", got)
	}
}

func TestAReaderAwaitsOnlyAKeeperThatRuns(t *testing.T) {
	w, l, _ := counting(t, 1)
	moment := time.Unix(0, l.Now).Add(time.Second)
	if !w.a.Kept() || w.a.isPast(moment) || !w.a.isPast(moment.Add(-time.Minute)) {
		t.Error("it does not wait for a running keeper, or waits for log that is there")
	}
	if w.keeper.Close(); w.a.Kept() {
		t.Error("it waits for a keeper that has ended")
	}
}
