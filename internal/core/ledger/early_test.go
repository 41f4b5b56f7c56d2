package ledger_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// seen is a record as a receipt has shown it.
type seen struct {
	name, value string
	version     uint64
}

func commitIf(commit wire.Op, records ...seen) wire.Op {
	var basis wire.Basis
	for _, r := range records {
		basis = basis.Add(new((&wire.Content{Name: []byte(r.name), HasValue: r.value != "", Value: []byte(r.value)}).Hash()), r.version)
	}
	commit.Verb, commit.Hash = wire.CommitIf, basis.Hash()
	return commit
}

func TestACommitIfIsSavedOnlyOnTheValuesThatItsRequestHolds(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	holder, c := l.Worker(1), l.Worker(2)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "a", "b"), lt.Commit(1, "1", "2"), lt.Acquire(2, lock.Exclusive, "a")))
	ask := lt.Acquire(1, lock.Exclusive, "a", "b")
	ask.Claims[1].Mode = lock.Shared
	l.Stamp(c.Frame(ask))
	expect := func(what string, op wire.Op, want wire.Answer) {
		t.Helper()
		if got := firstAnswer(l, c, op); got != want {
			t.Fatalf("%s: the answer is %d, not %d", what, got, want)
		}
	}
	a, b, write := seen{"a", "1", 1}, seen{"b", "2", 1}, lt.Commit(1, "new")
	expect("before its turn", commitIf(write, a, b), wire.Stale)
	l.Stamp(holder.Frame(lt.Release(2)))
	expect("another value", commitIf(write, seen{"a", "9", 1}, b), wire.Stale)
	expect("another version", commitIf(write, seen{"a", "1", 2}, b), wire.Stale)
	expect("another shared value", commitIf(write, a, seen{"b", "9", 1}), wire.Stale)
	expect("a claim left out", commitIf(write, a), wire.Stale)
	expect("no writes", commitIf(lt.Commit(1), b, a), wire.Stale)
	expect("false values and a bad write", commitIf(lt.Commit(1, "x", "y"), b, a), wire.Stale)
	expect("true values and a bad write", commitIf(lt.Commit(1, "x", "y"), a, b), wire.Nonsense)
	expect("true values", commitIf(write, a, b), 0)
	expect("again", commitIf(write, seen{"a", "new", 2}, b), wire.NotOpen)
	if r, _ := l.Ledger.Record([]byte("a")); string(r.Value) != "new" || r.After.Version != 2 {
		t.Fatalf("the record has %q at version %d", r.Value, r.After.Version)
	}
}

func TestAPinTakesNoCommitIf(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 2)
	l, name := lt.NewUnder(t, x, 1, wire.Rules), "a"
	for x.File.ShardOf([]byte(name)) != 1 {
		name += "a"
	}
	c, pin := l.Worker(1), lt.Acquire(1, lock.Exclusive, name)
	l.Stamp(c.Frame())
	pin.Verb, pin.Across = wire.Pin, &wire.Across{Home: wire.Ref{Session: c.ID, Op: 1}}
	if got := firstAnswer(l, c, pin); got != 0 {
		t.Fatalf("the pin is answered %d", got)
	}
	if got := firstAnswer(l, c, commitIf(lt.Commit(1, "1"), seen{name: name})); got != wire.Stale {
		t.Fatalf("the commit is answered %d", got)
	}
}

func TestACommitIfIsNonsenseUnderRules2(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 2)
	c := l.Worker(1)
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a")))
	if got := firstAnswer(l, c, commitIf(lt.Commit(1, "1"), seen{name: "a"})); got != wire.Nonsense {
		t.Fatalf("the commit is answered %d", got)
	}
}
