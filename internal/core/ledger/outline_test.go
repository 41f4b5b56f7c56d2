package ledger_test

import (
	"fmt"
	"maps"
	"runtime"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	jobs "github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func outlineOf(t *testing.T, l *ledger.Ledger, file *cluster.File, shard uint16) *ledger.Ledger {
	loader := ledger.NewLoader(file, shard)
	loader.Outline()
	if err := l.Save(loader.Add); err != nil {
		t.Fatal(err)
	}
	outline, err := loader.Ledger()
	if err != nil {
		t.Fatal(err)
	}
	return outline
}

func shapes(l *ledger.Ledger) map[string]string {
	all := map[string]string{}
	for k := range l.Written {
		if all[string(k.Name)] = fmt.Sprint(k.Version, len(k.Value)); len(k.Value) <= jobs.MaxNumber {
			all[string(k.Name)] += string(k.Value)
		}
	}
	return all
}

func TestAnOutlineReplaysAndUndoesEveryBatch(t *testing.T) {
	for seed := range *seeds {
		g := newThrong(t, seed)
		outlines := []*ledger.Ledger{ledger.New(g.File, 1)}
		outlines[0].Outline()
		for n := range 20 {
			if g.Append(g.body()); n == 10 {
				outlines = append(outlines, outlineOf(t, g.Ledger, g.File, 1))
			}
		}
		for _, l := range outlines {
			for _, b := range g.Batches[l.Tip().Index:] {
				for again := range 2 {
					if _, err := l.Replay(&b.Header, &b.Body); err != nil {
						t.Fatalf("seed %d, batch %d: %v", seed, b.Header.Index, err)
					} else if again == 0 && b.Body.Settles == nil {
						l.Undo()
					} else {
						break
					}
				}
			}
			if !maps.Equal(shapes(l), shapes(g.Ledger)) || l.Accounts() != g.Ledger.Accounts() {
				t.Fatalf("seed %d: the states differ", seed)
			}
		}
	}
}

func TestAnOutlineAddsToTheLongestNumber(t *testing.T) {
	l := newLog(t)
	c, number := l.Worker(1), strings.Repeat("0", jobs.MaxNumber)
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a", "b"), lt.Commit(1, number, number+"0")))
	outline := outlineOf(t, l.Ledger, l.File, 0)
	b := l.Stamp(c.Frame(lt.Add(2, 0, "a"), lt.Add(3, 0, "b")))
	if _, err := outline.Replay(&b.Header, &b.Body); err != nil || shapes(outline)["a"] != "2 11" {
		t.Errorf("it has %q (%v)", shapes(outline), err)
	}
}

func TestAnOutlinesMemoryDoesNotGrowWithTheValues(t *testing.T) {
	for _, size := range []int{1000, wire.LongValue} {
		l := ledger.New(newLog(t).File, 0)
		for n := range 20_000 {
			l.Restore(&ledger.Kept{Name: fmt.Append(nil, "acct/", n), Value: make([]byte, size), Version: 1})
		}
		l.EndRestore()
		before := heap()
		outline := outlineOf(t, l, l.File(), 0)
		if each := (heap() - before) / 20_000; each > 400 {
			t.Errorf("a record with %d bytes takes %d", size, each)
		}
		runtime.KeepAlive([]*ledger.Ledger{l, outline})
	}
}
