package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A leader may leave batches unsettled, and witnesses bound those by the size of their bodies.
func TestAnUndoIsNoLargerThanItsOperations(t *testing.T) {
	for _, verb := range []wire.Verb{wire.Release, wire.Forget, wire.Cite} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 2))
		c, before, size := l.Worker(1), heap(), 0
		c.Acked = 1 << 62
		for batch := range uint64(20) {
			ops := make([]wire.Op, 10_000)
			for i := range ops {
				ops[i] = wire.Op{Verb: verb, Shard: 1, Number: batch<<32 + uint64(i)}
			}
			f := c.Frame(ops...)
			l.Append(wire.Body{Frames: []wire.Frame{f}})
			l.Batches, size = nil, size+f.Size()
		}
		if kept := heap() - before; kept > 2*int64(size) {
			t.Errorf("verb %d: %d KiB of frames keep %d KiB", verb, size>>10, kept>>10)
		}
		runtime.KeepAlive(l)
	}
}

// A key may have 250,000 idle sessions, so each must be small, however large it once was.
func TestAnIdleSessionKeepsNothingOfItsPast(t *testing.T) {
	lengthy.Test(t)
	const requests = 20_000
	for name, past := range map[string]func(*lt.Log, *lt.Client){
		"parts that it has acknowledged": func(l *lt.Log, c *lt.Client) {
			for range 5 {
				l.Stamp(c.Frame(slices.Repeat([]wire.Op{lt.Release(1)}, requests)...))
			}
			c.Acked = 1 << 62
			l.Stamp(c.Frame())
		},
		"requests that it has released": func(l *lt.Log, c *lt.Client) {
			var acquires, releases []wire.Op
			for n := range uint64(requests) {
				acquires, releases = append(acquires, lt.Acquire(1+n, lock.Shared, "a")), append(releases, lt.Release(1+n))
			}
			c.Acked = 1 << 62
			l.Stamp(c.Frame(acquires...))
			l.Stamp(c.Frame(releases...))
		},
		"requests that were undone": func(l *lt.Log, c *lt.Client) {
			var acquires []wire.Op
			for n := range uint64(requests) {
				acquires = append(acquires, lt.Acquire(1+n, lock.Shared, "a"))
			}
			l.Stamp(c.Frame())
			l.Stamp()
			l.Stamp(c.Frame(acquires...))
			l.Undo()
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			heapAfter := func(sessions int) int64 {
				for range sessions {
					past(l, l.Open(1, l.Client(cluster.Reader, 0)))
				}
				l.Stamp()
				l.Batches = nil
				return heap()
			}
			before := heapAfter(2)
			if each := (heapAfter(10) - before) / 10; each > 100<<10 {
				t.Errorf("each session keeps %d KiB", each>>10)
			}
			runtime.KeepAlive(l)
		})
	}
}

// One commit stays, since a session that is at work always has some.
func TestForgottenCommitsGiveTheirMemoryBack(t *testing.T) {
	const commits, sessions = 10_000, 4
	s, short := newShards(t), wire.ShortID(0)
	l := s.logs[0]
	heapAfter := func(n int) int64 {
		for range n {
			short++
			p := s.party(0, short)
			p.Acked = 1 << 62
			var decides, forgets []wire.Op
			for range commits {
				decides = append(decides, p.acquire(), p.decide("v", wire.Ref{Shard: 1, Session: madeUp(9), Op: p.op}))
				forgets = append(forgets, wire.Op{Verb: wire.Forget, Number: p.op})
			}
			for ops := range slices.Chunk(decides, 1000) {
				l.Stamp(p.Frame(ops...))
			}
			_, most := l.Ledger.Unfinished()
			l.Stamp(p.Frame(forgets[1:]...))
			l.Undo()
			if _, again := l.Ledger.Unfinished(); most < commits || again != most {
				t.Fatalf("%d commits are remembered, and %d after an undo", most, again)
			}
			l.Stamp(p.Last)
		}
		l.Stamp()
		l.Stamp()
		if _, left := l.Ledger.Unfinished(); left != int(short) {
			t.Fatalf("%d commits are left", left)
		}
		l.Batches = nil
		return heap()
	}
	before := heapAfter(1)
	if each := (heapAfter(sessions) - before) / sessions; each > 100<<10 {
		t.Errorf("each session keeps %d KiB", each>>10)
	}
	runtime.KeepAlive(s)
}

// A list that is reused still points at the frames of its longer days. Any key can make each shorter than the last.
func TestEverShorterListsKeepNoOldBatches(t *testing.T) {
	const batches, padding = 40, 256 << 10
	names := func(n int) []string { return slices.Sorted(slices.Values(mostNames()[:n])) }
	for name, frames := range map[string]func(n int) [][]wire.Op{
		"claims": func(n int) [][]wire.Op { return [][]wire.Op{{lt.Get(1, names(n)...)}} },
		"writes": func(n int) [][]wire.Op { return [][]wire.Op{{lt.Commit(1, names(n)...)}} },
		"changes": func(n int) [][]wire.Op {
			apply := lt.Add(uint64(1+batches-n), 1, names(n)...)
			for i := range apply.Plan.Changes {
				apply.Plan.Changes[i] = wire.Change{Action: wire.Put, Value: []byte("v")}
			}
			return [][]wire.Op{{apply}}
		},
		"operations": func(n int) [][]wire.Op { return [][]wire.Op{slices.Repeat([]wire.Op{lt.Get(1, "a")}, n)} },
		"frames":     func(n int) [][]wire.Op { return slices.Repeat([][]wire.Op{{lt.Release(1)}}, 16+4*n) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			c, before := l.Worker(1), heap()
			c.Acked = 1 << 62
			for n := batches; n > 0; n-- {
				var batch []wire.Frame
				body := make([]byte, 0, padding) // which its frames share, as at a witness
				for _, ops := range frames(n) {
					from := len(body)
					body = append(body, lt.Encode(ops...)...)
					batch = append(batch, c.Raw(l.Now, body[from:]))
				}
				l.Stamp(batch...)
			}
			l.Stamp()
			l.Batches = nil
			if kept := heap() - before; kept > batches*padding/4 {
				t.Errorf("%d KiB are kept", kept>>10)
			}
			runtime.KeepAlive(l)
		})
	}
}

func TestAReaderCannotLockAOnceID(t *testing.T) {
	l := newLog(t)
	reader := l.Open(1, l.Client(cluster.Reader, 0))
	if got := l.Stamp(reader.Frame(lt.Acquire(1, lock.Shared, wire.OncePrefix+"job"))).Part(1).Items()[0].Answer; got != wire.Denied {
		t.Errorf("got the answer %d", got)
	}
}

func TestLongValuesTakeAtMostAQuarterMoreThanTheyCountFor(t *testing.T) {
	for _, size := range []int{6913, 32<<10 + 1} { // the worst of the small and of the large sizes
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		c := l.Worker(1)
		c.Acked = 1 << 62
		op := uint64(0)
		grow := func() (taken, counted int64) {
			for range 300 {
				op++
				l.Stamp(c.Frame(lt.Acquire(op, lock.Exclusive, fmt.Sprint(op)), lt.Commit(op, strings.Repeat("x", size))))
				l.Batches = nil
			}
			return heap(), l.Ledger.Footprint()
		}
		heapBefore, countBefore := grow()
		taken, counted := grow()
		if taken, counted = taken-heapBefore, counted-countBefore; taken > counted/4*5 {
			t.Errorf("values of %d bytes that count for %d KiB take %d", size, counted>>10, taken>>10)
		}
	}
}
