package book

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lockledger/lockledger/internal/protocol/books"
)

// runOnce books what it can, and returns the keeper.
func runOnce(t *testing.T, log Log) (*Keeper, error) {
	last := make(chan struct{})
	close(last)
	k := &Keeper{Log: log, Logger: slog.New(slog.DiscardHandler)}
	return k, k.Run(t.Context(), last)
}

// lags returns the keeper's metric by shard, which an alert must read.
func lags(t *testing.T, k *Keeper) (seconds []float64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(k)
	families, err := registry.Gather()
	check(t, err)
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	if check(t, err); !strings.Contains(string(alerts), families[0].GetName()) {
		t.Errorf("no alert reads %s", families[0].GetName())
	}
	for _, m := range families[0].GetMetric() {
		seconds = append(seconds, m.GetGauge().GetValue())
	}
	return seconds
}

func TestABookThatCannotBeWrittenShowsItsLagAndKeepsItsLog(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	b.settle(rand.New(rand.NewPCG(8, 0)), 2)
	a := b.archive()
	// A link to nothing lists as an empty book, and takes no file.
	broken := string(shelfOf(a, 1))
	check(t, os.Symlink("nowhere/book", broken))
	k, err := runOnce(t, saved{a})
	if lag := lags(t, k); err == nil || lag[0] != 0 || lag[1] == 0 || k.Needs(0) != math.MaxUint64 || k.Needs(1) != 1 {
		t.Errorf("the lags are %v, and it needs the log from %d and %d (%v)", lag, k.Needs(0), k.Needs(1), err)
	}
	check(t, os.Remove(broken))
	k, err = runOnce(t, saved{a})
	if lag := lags(t, k); err != nil || lag[1] != 0 || k.Needs(1) != math.MaxUint64 {
		t.Errorf("once it is mended the lags are %v, and it needs the log from %d (%v)", lag, k.Needs(1), err)
	}
}

func TestADamagedFileOfLogStopsNoLaterBooking(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	name := b.name("acct/", 0)
	for n := range shape.PerSpan {
		b.decide(b.name("\x00"+strings.Repeat("x", n), 0)[1:], name)
	}
	a := b.archive()
	logs, err := filepath.Glob(filepath.Join(a.Dir(), "shard-0", "log-*"))
	check(t, err)
	check(t, os.Truncate(logs[1], 40))
	k, failure := runOnce(t, saved{a})
	all := b.posted[name]
	lines, _, _, err := statement(t, &Reader{Archive: a, OnlyBook: true}, books.Question{Name: name, Period: books.Period{From: all[len(all)-1].time}})
	if check(t, err); len(lines) != 1 || failure == nil || lags(t, k)[0] == 0 {
		t.Errorf("the book ends with %+v, its lag is %v, and its keeper says %v", lines, lags(t, k), failure)
	}
}

func TestLogThatCannotBeReplayedIsAGapInTheSearchForAJob(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	var ids []string
	for n := range 3 * shape.PerSpan {
		ids = append(ids, b.name("\x00"+strings.Repeat("x", n), 0)[1:])
		b.decide(ids[n], b.name("acct/", 0))
	}
	for _, early := range []bool{true, false} {
		a := b.archive()
		logs, err := filepath.Glob(filepath.Join(a.Dir(), "shard-0", "log-*"))
		check(t, err)
		lost, id := logs[1], ids[len(ids)-1]
		if !early {
			lost, id = logs[len(logs)-1], ids[0]
		}
		check(t, os.Truncate(lost, 40))
		check(t, os.Remove(filepath.Join(filepath.Dir(lost), strings.Replace(filepath.Base(lost), "log-", "jobs-", 1))))
		jobs, reach, err := (&Reader{Archive: a}).Jobs(t.Context(), id, true)
		check(t, err)
		if _, whole := reach.CoversJobs(jobs); len(jobs) != 1 || len(reach.Gaps) != 1 || whole != early {
			t.Errorf("with the damage before it (%v), there are %d jobs and the gaps %v, and the answer is whole: %v", early, len(jobs), reach.Gaps, whole)
		}
		if _, _, err := (&Reader{Archive: a}).Jobs(t.Context(), b.name("\x00never", 0)[1:], false); err == nil || !strings.Contains(err.Error(), lost) {
			t.Errorf("an id that may be in the damaged file gives %v", err)
		}
	}
}
