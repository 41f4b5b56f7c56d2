package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A run's limits are checked once, so each case has one come due in the middle of a frame.
func TestARunOfPlainRequestsStopsWhereTheGeneralRulesDo(t *testing.T) {
	const records = 1000
	get := func(n uint64, name string) wire.Op { return lt.Get(n, name) }
	hold := func(n uint64, name string) wire.Op { return lt.Acquire(n, lock.Exclusive, name) }
	for name, c := range map[string]struct {
		request             func(uint64, string) wire.Op
		unread              int
		allowance, requests uint64
	}{
		"the allowance, by tickets": {request: hold, allowance: 1 << 20, requests: 1000},
		"a larger allowance":        {request: hold, allowance: 1<<20 + 50<<10, requests: 1000},
		"a still larger one":        {request: hold, allowance: 1<<20 + 100<<10, requests: 1000},
		"the allowance, by replies": {request: get, allowance: 1 << 20, requests: 1000},
		"one delivery":              {request: get, unread: 300 << 10, requests: 1000},
		"the backlog":               {request: get, requests: 30_000},
	} {
		x := cluster.Generate(1, 3, 1, 1)
		if c.unread > 0 {
			x.File.Limits = func(uint16, uint64) cluster.Limits {
				return cluster.Limits{Sessions: 100, Tickets: 1 << 20, Bytes: 1 << 30, Unread: c.unread}
			}
		}
		l := lt.New(t, x)
		l.Ledger.General = 0
		writer := l.Worker(1)
		for n := uint64(0); n < records; {
			var ops []wire.Op
			for range 100 {
				n++
				ops = append(ops, hold(n, fmt.Sprint(n%records)), lt.Commit(n, strings.Repeat("v", 500)))
			}
			stampRead(l, writer, ops...)
		}
		if c.allowance > 0 {
			l.Allow(0, c.allowance)
		}
		var ops []wire.Op
		for n := range c.requests {
			ops = append(ops, c.request(n+1, fmt.Sprint(n%records)))
		}
		items := l.Stamp(l.Worker(2).Frame(ops...)).Part(2).Items()
		if refused := slices.IndexFunc(items, func(it wire.Item) bool { return it.Answer == wire.Overloaded }); refused < 100 {
			t.Errorf("%s: the first refusal is item %d", name, refused)
		}
		general := ledger.New(l.File, 0)
		general.General = math.MaxUint64
		for _, b := range l.Batches {
			if _, err := general.Replay(&b.Header, &b.Body); err != nil {
				t.Fatalf("%s: batch %d: %v", name, b.Header.Index, err)
			}
		}
	}
}

// Whether the first session is dropped depends on what the last has been charged by then.
func TestTheStepsOfABatchsLastFrameDecideNoDrop(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 100, Tickets: 1 << 20, Bytes: 64 << 10, Unread: 8 << 20}
	}
	l := lt.New(t, x)
	l.Ledger.General = 0
	var writes, gets []wire.Op
	for n := range uint64(40) {
		writes = append(writes, lt.Acquire(n+1, lock.Exclusive, fmt.Sprint(n)), lt.Commit(n+1, strings.Repeat("v", 10_000)))
		gets = append(gets, lt.Get(n+1, fmt.Sprint(n)))
	}
	stampRead(l, l.Worker(3), writes...)
	if !l.Stamp(l.Worker(1).Frame(gets[0]), l.Worker(2).Frame(gets...)).Result.Parts[0].Dropped {
		t.Error("the first session is kept, though its key has far too much unread")
	}
	general := ledger.New(l.File, 0)
	general.General = math.MaxUint64
	for _, b := range l.Batches {
		result, err := general.Replay(&b.Header, &b.Body)
		if err != nil {
			t.Fatal(err)
		}
		for i, p := range result.Parts {
			if p.Dropped != b.Result.Parts[i].Dropped {
				t.Errorf("batch %d, part %d: general steps drop it: %v, and express steps do not agree", b.Header.Index, i, p.Dropped)
			}
		}
	}
}
