package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

func TestBadgesAndTheTimesOfRequestsOutlastACheckpoint(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	first, second, third := l.Worker(1), l.Worker(2), l.Worker(3)
	second.Badge = &cluster.Badge{Label: "settle-2"}
	for _, c := range []*lt.Client{first, second, third} {
		l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "acct/1")))
		l.Age(10 * time.Second)
	}
	l.Stamp(first.Frame(lt.Release(1)))
	l.Age(3 * time.Second)
	loaded, err := load(l.File, 0, save(t, l.Ledger))
	if err != nil {
		t.Fatal(err)
	}
	for _, state := range []*ledger.Ledger{l.Ledger, loaded} {
		var times []time.Duration
		r, _ := state.Record([]byte("acct/1"))
		for _, elapsed := range state.Timed(&r) {
			times = append(times, elapsed)
		}
		if h, _ := state.Holder(second.ID); h.Badge != *second.Badge || !slices.Equal(times, []time.Duration{3 * time.Second, 13 * time.Second}) {
			t.Errorf("%+v has held it, and the next has waited, for %v", h.Badge, times)
		}
	}
}
