package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func grantsIn(b *lt.Batch) (n int) {
	for _, p := range b.Result.Parts {
		for _, it := range b.Part(p.Session.Short()).Items() {
			if it.Kind == lock.Granted {
				n++
			}
		}
	}
	return n
}

func TestAWideReleaseGrantsItsReadersOverSeveralBatches(t *testing.T) {
	const records, readers, most = 4096, 24, 2*wire.MaxRecords + 4096
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	var names []string
	for i := range records {
		names = append(names, fmt.Sprintf("%04d", i))
	}
	holder, other, waiter := l.Worker(1), l.Worker(2), l.Worker(3)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, names...)), other.Frame(lt.Acquire(1, lock.Exclusive, "other")))
	l.Stamp(waiter.Frame(lt.Acquire(1, lock.Exclusive, "other")))
	for n := range readers {
		l.Stamp(l.Worker(wire.ShortID(10 + n)).Frame(lt.Acquire(1, lock.Shared, names...)))
	}
	release := holder.Frame(lt.Release(1))
	l.Stamp(release)
	l.Undo()
	granted := grantsIn(l.Stamp(release))
	if granted > most || !l.Ledger.Deferred() {
		t.Fatalf("the release's own batch has %d grants, and leaves some to the next: %v", granted, l.Ledger.Deferred())
	}
	b := l.Stamp(other.Frame(lt.Release(1)))
	expect(t, b, waiter, "granted")
	restartLedger(t, l)
	for n := grantsIn(b) - 1; n > 0; n = grantsIn(l.Stamp()) {
		if granted += n; n > most {
			t.Errorf("a batch has %d grants", n)
		}
	}
	if granted != records*readers || l.Ledger.Deferred() {
		t.Errorf("%d of %d tickets are granted", granted, records*readers)
	}
}

func TestAWitnessThatStaysKeepsItsAllowanceThroughAChange(t *testing.T) {
	for rules, want := range map[uint16][3]uint64{5: {}, wire.Rules: {0, 2 << 20, 1 << 20}} {
		l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1).Under(rules), 0, rules)
		for n := range 3 {
			l.Allow(n, uint64(n+1)<<20)
		}
		l.HandOver(l.ChangeWitnesses(3, 1, 0))
		if got := [3]uint64{l.Ledger.Allowance(0), l.Ledger.Allowance(1), l.Ledger.Allowance(2)}; got != want {
			t.Errorf("under rules %d the allowances are %v, want %v", rules, got, want)
		}
	}
}

// The feed keeps a step's old values in one piece, and they can grow while a request waits.
func TestARequestThatWouldOverwriteTooMuchIsRefused(t *testing.T) {
	lengthy.Test(t)
	const each = wire.MaxRequest / wire.MaxValue
	var names []string
	for i := range wire.MaxOverwritten/wire.MaxValue + each {
		names = append(names, fmt.Sprintf("%04d", i))
	}
	deletes := wire.Op{Verb: wire.Commit, Number: 1}
	job := lt.Acquire(1, lock.Exclusive, names...)
	job.Verb, job.Plan = wire.Apply, new(wire.Plan)
	for i := range names {
		deletes.Writes, job.Plan.Changes = append(deletes.Writes, wire.Write{Claim: uint16(i), Delete: true}), append(job.Plan.Changes, wire.Change{Action: wire.Delete})
	}
	for name, ops := range map[string][]wire.Op{"an Apply": {job}, "a commit": {lt.Acquire(1, lock.Exclusive, names...), deletes}} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		l.File.Limits = func(uint16, uint64) cluster.Limits {
			return cluster.Limits{Sessions: 100, Tickets: 1 << 20, Bytes: 1 << 30, Unread: 1 << 30, Silence: time.Hour}
		}
		holder, waiter := l.Worker(1), l.Worker(2)
		for n := range len(names) / each {
			stampRead(l, holder, lt.Acquire(uint64(n+1), lock.Exclusive, names[n*each:][:each]...))
		}
		job.Plan.Cited = l.Ledger.Tip().Index
		stampRead(l, waiter, ops[0])
		var last *lt.Batch
		for n := range len(names) / each {
			last = l.Stamp(holder.Frame(lt.Commit(uint64(n+1), slices.Repeat([]string{string(make([]byte, wire.MaxValue))}, each)...)))
			holder.Acked, waiter.Acked = last.Part(holder.Short).Seq, last.Part(waiter.Short).Seq
			if !slices.ContainsFunc(last.Part(waiter.Short).Items(), func(it wire.Item) bool { return it.Answer != 0 }) {
				l.Stamp(waiter.Frame())
				waiter.Acked++
			}
		}
		if len(ops) > 1 {
			last = l.Stamp(waiter.Frame(ops[1]))
		}
		refused := slices.ContainsFunc(last.Part(waiter.Short).Items(), func(it wire.Item) bool { return it.Answer == wire.TooLarge })
		if r, _ := l.Ledger.Record([]byte(names[0])); !refused || !r.HasValue {
			t.Errorf("%s is refused: %v, and its first record has a value: %v", name, refused, r.HasValue)
		}
	}
}
