package wire_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestEachLimitIsExact(t *testing.T) {
	x := func(n int) string { return strings.Repeat("x", n) }
	op := func(op wire.Op) error { return codec.Decode(lt.Encode(op), new(wire.Op)) }
	message := func(m wire.Message) error {
		_, err := wire.Decode(wire.Append(nil, m))
		return err
	}
	lease := func(d time.Duration) error {
		return message(&wire.Frame{Number: 1, Start: &wire.Start{Lease: d, Role: cluster.Worker}})
	}
	for name, decode := range map[string]func(over int) error{
		"name":  func(over int) error { return op(lt.Acquire(1, lock.Shared, x(wire.MaxName+over))) },
		"value": func(over int) error { return op(lt.Commit(1, x(wire.MaxValue+over))) },
		"request": func(over int) error {
			return op(lt.Commit(1, append(slices.Repeat([]string{x(wire.MaxValue)}, wire.MaxRequest/wire.MaxValue), x(over))...))
		},
		"records": func(over int) error {
			var names []string
			for i := range wire.MaxRecords + over {
				names = append(names, fmt.Sprintf("%05d", i))
			}
			return op(lt.Acquire(1, lock.Shared, names...))
		},
		"frame": func(over int) error { return message(&wire.Frame{Number: 2, Ops: make([]byte, wire.MaxOps+over)}) },
		"body":  func(over int) error { return message(&wire.Proposed{Body: make([]byte, wire.MaxBody+over)}) },
		"logged body": func(over int) error {
			return codec.Decode(codec.Append(nil, &wire.Batch{Body: make([]byte, wire.MaxBody+over)}), new(wire.Batch))
		},
		"grants": func(over int) error {
			return message(&wire.Completion{Grants: make([]wire.Contested, wire.MaxContested+over)})
		},
		"longest lease":  func(over int) error { return lease(wire.MaxLease + time.Duration(over)) },
		"shortest lease": func(over int) error { return lease(wire.MinLease - time.Duration(over)) },
	} {
		if at, over := decode(0), decode(1); at != nil || over == nil {
			t.Errorf("%s: at the limit %v, past it %v", name, at, over)
		}
	}
}

func TestFrameSizeIsAnUpperBound(t *testing.T) {
	f := &wire.Frame{Number: 1, Start: &wire.Start{}, Ops: make([]byte, 9)}
	if n := len(codec.Append(nil, f)); n > f.Size() {
		t.Fatalf("%d bytes, but Size says %d", n, f.Size())
	}
}

func TestOnlyLaterRulesHaveLargeRequests(t *testing.T) {
	var names, ids []string
	for i := range wire.EarlierMaxRecords + 1 {
		names, ids = append(names, fmt.Sprintf("%03d", i)), append(ids, fmt.Sprintf("%s%03d", wire.OncePrefix, i))
	}
	deletions := lt.Commit(1, names...)
	for i := range deletions.Writes {
		deletions.Writes[i] = wire.Write{Claim: uint16(i), Delete: true}
	}
	for name, c := range map[string]struct {
		op          wire.Op
		before, now bool
	}{
		"a request":    {lt.Acquire(1, lock.Exclusive, names...), false, true},
		"one less":     {lt.Acquire(1, lock.Exclusive, names[1:]...), true, true},
		"a commit":     {deletions, false, true},
		"a leg":        {wire.Op{Verb: wire.Decide, Across: &wire.Across{Legs: wire.Legs{{Writes: deletions.Writes}}}}, false, true},
		"a get":        {wire.Op{Verb: wire.Get, Claims: lt.Acquire(1, lock.Shared, names...).Claims}, true, true},
		"too many ids": {lt.Acquire(1, lock.Exclusive, ids...), false, false},
	} {
		reads := func(rules uint16) bool { return new(wire.Op).ReadUnder(rules, lt.Encode(c.op)) > 0 }
		if reads(4) != c.before || reads(5) != c.now {
			t.Errorf("%s is read under rules 4: %t, and 5: %t", name, reads(4), reads(5))
		}
	}
}
