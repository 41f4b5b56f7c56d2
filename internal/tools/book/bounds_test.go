package book

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// add makes a commit in shard 0 that adds one to some records, and spends some ids.
func (b *bank) add(names ...string) {
	b.op++
	b.stamp(0, lt.Add(b.op, wire.NoWindow, slices.Sorted(slices.Values(names))...))
}

func (b *bank) names(prefix string, count int) (names []string) {
	for n := range count {
		names = append(names, b.name(fmt.Sprint(prefix, n, "-"), 0))
	}
	return names
}

func TestAStatementKeepsFewOfTheWritesAfterItsPeriod(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	fees := b.name("fees", 0)
	b.add(fees)
	q := books.Question{Name: fees, Period: books.Period{To: b.now + 1}, Around: true}
	for range 3 * mostAround {
		b.add(fees)
	}
	r := &Reader{Archive: b.archive()}
	pieces, err := r.pieces(0)
	check(t, err)
	w := r.walk(q, func(*books.Line) error { return nil })
	if check(t, w.read(t.Context(), pieces)); len(w.outside) > mostAround {
		t.Errorf("it keeps %d lines", len(w.outside))
	}
}

func TestAStatementGoesOnAfterManyWritesThatFastClocksHaveDated(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	fees := b.name("fees", 0)
	b.add(fees)
	right := b.now
	b.now += int64(time.Hour)
	for range 2*mostAround + 5 {
		b.add(fees)
	}
	b.now = right
	b.add(fees)
	q := books.Question{Name: fees, Period: books.Period{To: b.now + 1}, Around: true}
	b.add(fees)
	a := b.archive()
	writeBook(t, a)
	if lines, proved, _, err := statement(t, &Reader{Archive: a, OnlyBook: true}, q); err != nil || len(lines) != 2 || !proved.Closes() {
		t.Errorf("it has the lines %+v, and proves %+v (%v)", lines, proved.Shows, err)
	}
}

func TestAStatementKeepsOnlyItsOwnWriteOfAWideCommit(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	accounts := b.names("acct/", 200)
	b.add(append(b.names(wire.OncePrefix, 1), accounts...)...)
	r := &Reader{Archive: b.archive()}
	pieces, err := r.pieces(0)
	check(t, err)
	w := r.walk(books.Question{Name: accounts[7]}, nil)
	check(t, volumes(t.Context(), r, pieces, w.search, func(v *volume) ([]*commit, error) { return v.all(w.Name) }, func(_ *volume, found []*commit) error {
		if len(found) != 1 || len(found[0].writes) != 2 || found[0].write(w.Name) == nil {
			t.Errorf("it finds %d commits, of which the first has %d writes", len(found), len(found[0].writes))
		}
		return nil
	}))
}

func TestAWideJobHasItsIDsOnceAndIsProvedInOnePass(t *testing.T) {
	t.Parallel()
	b := newBank(t)
	accounts, ids := b.names("acct/", 100), b.names(wire.OncePrefix, 30)
	b.add(accounts...)
	b.add(accounts[:50]...)
	b.add(slices.Concat(ids, accounts)...)
	b.add(accounts[25:75]...)
	a := b.archive()
	for range 2 { // without a book, and with one
		r := &Reader{Archive: a}
		jobs, _, err := r.Jobs(t.Context(), ids[0][1:], true)
		check(t, err)
		unproved, err := jobs[0].Check(b.File)
		if err != nil || len(unproved.Old) > 0 || len(jobs[0].Spent.IDs()) != len(ids) || len(jobs[0].Before) != len(accounts) {
			t.Errorf("it has %d ids, and leaves %+v unproved (%v)", len(jobs[0].Spent.IDs()), unproved, err)
		}
		if size, replayed := len(codec.Append(nil, &jobs[0])), r.total.Load(); size > 2*len(accounts)*2048 || replayed > 2*int64(len(b.logs[0].Batches)) {
			t.Errorf("it takes %d bytes, and the replay of %d batches", size, replayed)
		}
		writeBook(t, a)
	}
}
