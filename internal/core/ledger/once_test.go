package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Every third id has a tag, which then chooses its shard.
func nthID(n int) []byte {
	return fmt.Appendf(nil, wire.OncePrefix+[]string{"job/%d", "job/%d", "{%d}/job"}[n%3], n)
}

func nthMemo(n int) wire.Memo { return wire.Memo{byte(n % 2), byte(n), byte(n >> 8), 11: 1} }

// spendIDs commits ids in one batch, and then lets a second pass.
func spendIDs(l *lt.Log, c *lt.Client, from, to int) {
	var ops []wire.Op
	for n := from; n < to; n++ {
		memo := nthMemo(n)
		ops = append(ops, lapsing(l, lt.Acquire(uint64(n+1), lock.Exclusive, string(nthID(n)))), lt.Commit(uint64(n+1), string(memo[:])))
	}
	c.Acked = 1 << 62
	l.Stamp(c.Frame(ops...))
	l.Wait(time.Second)
	l.Batches = nil
}

// expectIDs checks that of the ids below all, a ledger has exactly those from one to another, with their memos.
func expectIDs(t *testing.T, l *ledger.Ledger, from, to, all int) {
	t.Helper()
	for n := range all {
		if memo, spent := l.Memo(nthID(n)); spent != (from <= n && n < to) || spent && memo != nthMemo(n) {
			t.Fatalf("id %d has %x (spent: %v), but those from %d to %d are kept", n, memo, spent, from, to)
		}
	}
}

func TestManyIDsOutliveUndoSnapshotsAndShares(t *testing.T) {
	const each, seconds = 1500, 12
	l := newLog(t)
	l.File.Retention = 8*time.Second - wire.OnceWindow
	c := l.Worker(1)
	for s := range seconds {
		spendIDs(l, c, s*each, (s+1)*each)
	}
	const from, to, all = (seconds - 9) * each, seconds * each, 2 * seconds * each
	expectIDs(t, l.Ledger, from, to, all)

	var ops []wire.Op
	for n := to; n < to+5000; n++ { // more than there are shelves
		ops = append(ops, lt.Acquire(uint64(n+1), lock.Exclusive, string(nthID(n))), lt.Commit(uint64(n+1), ""))
	}
	l.Append(wire.Body{Frames: []wire.Frame{new(*c).Frame(ops...)}})
	if _, spent := l.Ledger.Memo(nthID(to + 4999)); !spent {
		t.Fatal("the batch to be undone was cut short")
	}
	l.Ledger.Undo()
	expectIDs(t, l.Ledger, from, to, all)

	var shares [][]byte
	for n := range uint8(3) {
		s := l.Ledger.SnapshotOf(wire.Share{N: 2 - n, Of: 3})
		chunks, _ := drain(s, func() {})
		if s.Abandon(); n == 2 {
			if _, err := load(l.File, 0, chunks); err == nil {
				t.Error("one share of the ids has passed for all")
			}
		}
		shares = append(shares, chunks...)
	}
	// All of its ids lapse while this one is written.
	s, next := l.Ledger.Snapshot(), to
	whole, _ := drain(s, func() {
		for range 6 {
			spendIDs(l, c, next, next+10)
			next += 10
		}
	})
	s.Abandon()
	for _, chunks := range [][][]byte{shares, whole} {
		loaded, err := load(l.File, 0, chunks)
		if err != nil {
			t.Fatal(err)
		}
		expectIDs(t, loaded, from, to, all)
	}
	expectIDs(t, l.Ledger, next-90, next, all)
}

func TestIDsAreRestoredToTheirShardsAmongMore(t *testing.T) {
	l, file := newLog(t), cluster.Generate(3, 3, 1, 1).File
	spendIDs(l, l.Worker(1), 0, 300)
	shards := []*ledger.Ledger{ledger.Restored(file, 0), ledger.Restored(file, 1), ledger.Restored(file, 2)}
	for k := range l.Ledger.Written {
		shards[k.Shard(file)].Restore(&k)
	}
	for _, shard := range shards {
		shard.EndRestore()
	}
	for n := range 300 {
		if memo, spent := shards[file.ShardOf(nthID(n))].Memo(nthID(n)); !spent || memo != nthMemo(n) {
			t.Fatalf("id %d has %x (spent: %v)", n, memo, spent)
		}
	}
}

func TestAnIDTakesAtMost48BytesUntilItLapses(t *testing.T) {
	const each, seconds = 2000, 60
	l := onceLog(t)
	c := l.Worker(1)
	for s := range 3 { // these give the batches their room
		spendIDs(l, c, s*each, (s+1)*each)
	}
	before := heap()
	for s := 3; s < 3+seconds; s++ {
		spendIDs(l, c, s*each, (s+1)*each)
	}
	if size := (heap() - before) / (each * seconds); size > 48 {
		t.Errorf("an id takes %d bytes", size)
	}
	l.Age(102 * time.Second)
	if l.Batches = nil; heap()-before > each*seconds*12 {
		t.Errorf("the traces of lapsed ids take %d KiB", (heap()-before)>>10)
	}
	l.Age(wire.TracedFor + 2*time.Second)
	if l.Batches = nil; heap()-before > each*seconds*2 {
		t.Errorf("lapsed ids keep %d KiB", (heap()-before)>>10)
	}
	runtime.KeepAlive(l)
}

// BenchmarkAnHourOfIDs starts from an hour of 11,000 ids a second, goes on for some minutes, and loads the result.
func BenchmarkAnHourOfIDs(b *testing.B) {
	const inBatch, batches, seconds = 100, 110, 220
	l := lt.New(b, cluster.Generate(1, 3, 1, 1))
	before, n := heap(), 0
	l.Ledger = ledger.Restored(l.File, 0)
	for idle := l.File.Retention + wire.OnceWindow; idle > 0; idle -= time.Second / (inBatch * batches) {
		n++
		l.Ledger.Restore(&ledger.Kept{Name: nthID(n), Version: 1, Idle: int64(idle)})
	}
	l.Ledger.EndRestore()
	l.Wait(time.Second)
	c := l.Worker(1)
	c.Acked = 1 << 62
	settles := l.Settle(l.Ledger.Tip())
	var took []time.Duration
	for range seconds * batches {
		var ops []wire.Op
		for range inBatch {
			n++
			ops = append(ops, lt.Acquire(uint64(n), lock.Exclusive, string(nthID(n))), lt.Commit(uint64(n), "twelve bytes"))
		}
		tip := l.Ledger.Tip()
		settles.Position = tip
		for i := range settles.Certificate.Signers {
			settles.Certificate.Signers[i].Seen += int64(time.Second / batches)
		}
		body := wire.Body{Frames: []wire.Frame{c.Frame(ops...)}, Settles: settles}
		began := time.Now()
		if _, err := l.Ledger.Extend(&body, func(*ledger.Result) (wire.Position, error) { return tip, nil }); err != nil {
			b.Fatal(err)
		}
		took = append(took, time.Since(began))
	}
	if _, spent := l.Ledger.Memo(nthID(n)); !spent {
		b.Fatal("the last id is not spent")
	}
	slices.Sort(took)
	kept := l.Ledger.IDs()
	size := float64(heap() - before)
	chunks, began := save(b, l.Ledger), time.Now()
	if _, err := load(l.File, 0, chunks); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(began).Seconds(), "s/load")
	b.ReportMetric(size/(1<<30), "GiB")
	b.ReportMetric(size/float64(kept), "B/id")
	b.ReportMetric(float64(took[len(took)/2]/inBatch), "ns/id")
	b.ReportMetric(float64(took[len(took)-len(took)/10_000].Microseconds()), "p99.99-µs/batch")
	b.ReportMetric(float64(took[len(took)-1].Microseconds()), "max-µs/batch")
}
