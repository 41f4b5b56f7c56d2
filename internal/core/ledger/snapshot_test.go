package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// drain reads a snapshot to its end, and calls between before each piece.
func drain(s *ledger.Snapshot, between func()) (all [][]byte, err error) {
	for last := false; !last && err == nil; {
		var chunks [][]byte
		between()
		chunks, last, err = s.Next()
		all = append(all, chunks...)
	}
	return all, err
}

func load(file *cluster.File, shard uint16, chunks [][]byte) (*ledger.Ledger, error) {
	loader := ledger.NewLoader(file, shard)
	for _, chunk := range chunks {
		chunk = slices.Clone(chunk)
		if err := loader.Add(chunk); err != nil {
			return nil, err
		}
		clear(chunk) // Add promises not to keep it
	}
	return loader.Ledger()
}

func save(tb testing.TB, l *ledger.Ledger) [][]byte {
	s := l.Snapshot()
	defer s.Abandon()
	chunks, err := drain(s, func() {})
	if err != nil {
		tb.Fatal(err)
	}
	return chunks
}

// pad writes records so large that a snapshot takes several pieces, with the
// world's own records spread among them.
func (w *world) pad() {
	c := w.Worker(2)
	for i := range uint64(12) {
		name := fmt.Sprintf("{%s}%d", w.names[0], i)
		f := script{ops: []wire.Op{ledgertest.Acquire(i+1, lock.Exclusive, name), ledgertest.Commit(i+1, strings.Repeat("x", wire.MaxValue))}}
		s := w.reference().sessions[c.ID]
		c.Last, c.Acked, c.Cited = s.last, s.stamp.Seq, w.Ledger.Tip().Index
		f.Frame = c.Frame(f.ops...)
		w.play(wire.Body{}, []script{f})
		w.step()
	}
}

func TestSnapshotUnderChangeLoadsToTheSameLedger(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, *seeds, func(w *world) {
		w.pad()
		for range 6 {
			s := w.Ledger.Snapshot()
			undone := false
			chunks, err := drain(s, func() {
				for range w.rand.IntN(5) {
					w.step()
				}
				if w.oneIn(3) {
					w.undo(1 + w.rand.IntN(4))
					undone = undone || w.Ledger.Tip().Index < s.Position.Index
				}
			})
			if errors.Is(err, ledger.ErrAbandoned) != undone {
				w.t.Fatalf("batch undone: %v, but the snapshot says %v", undone, err)
			}
			if undone {
				w.seen["abandoned"]++
				continue
			}
			for kept := false; !kept; w.step() {
				if kept, err = s.Kept(); err != nil {
					w.t.Fatal(err)
				}
			}
			s.Abandon()
			loaded, err := load(w.File, 0, chunks)
			if err != nil || loaded.Tip() != s.Position {
				w.t.Fatalf("loading the snapshot of batch %d: %v", s.Position.Index, err)
			}
			w.compareState(loaded)
			w.replay(loaded)
			if err := loaded.Matches(w.Ledger); err != nil {
				w.t.Fatal(err)
			}
			// From here on the loaded ledger is the one that must undo and be saved.
			if w.oneIn(2) {
				w.Ledger = loaded
			}
			w.seen["loaded"]++
		}
		w.replay(ledger.New(w.File, 0))
	}, "loaded", "abandoned", "undone", "lapsed")
}

func TestSharesLoadToTheSameLedgerInAnyOrder(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, *seeds, func(w *world) {
		w.pad()
		for !w.oneIn(20) {
			w.step()
		}
		var shares [][][]byte
		for n, of := uint8(0), uint8(2+w.rand.IntN(4)); n < of; n++ {
			s := w.Ledger.SnapshotOf(wire.Share{N: n, Of: of})
			chunks, err := drain(s, func() {})
			if s.Abandon(); err != nil {
				w.t.Fatal(err)
			}
			shares = append(shares, chunks)
		}
		var mixed [][]byte
		for len(shares) > 0 {
			n := w.rand.IntN(len(shares))
			if mixed, shares[n] = append(mixed, shares[n][0]), shares[n][1:]; len(shares[n]) == 0 {
				shares = slices.Delete(shares, n, n+1)
			}
		}
		loaded, err := load(w.File, 0, mixed)
		if err != nil || loaded.Tip() != w.Ledger.Tip() {
			w.t.Fatalf("loading the shares: %v", err)
		}
		for range 20 {
			w.step()
		}
		w.compareState(loaded)
		w.replay(loaded)
	})
}

// What waiters will be sent counts against their session, until they leave.
func TestOverloadEndsAlikeAfterLoadingAndAfterUndo(t *testing.T) {
	l := newLog(t)
	holder, greedy := l.Worker(1), l.Worker(2)
	var wait, leave []wire.Op
	for op := range uint64(300) {
		name := strconv.FormatUint(op, 10)
		holder.Acked = op
		l.Stamp(holder.Frame(ledgertest.Acquire(2*op+1, lock.Exclusive, name), ledgertest.Commit(2*op+1, strings.Repeat("x", wire.MaxValue)), ledgertest.Acquire(2*op+2, lock.Exclusive, name)))
		wait, leave = append(wait, ledgertest.Acquire(op+1, lock.Shared, name)), append(leave, ledgertest.Release(op+1))
	}
	if items := l.Stamp(greedy.Frame(wait...)).Part(greedy.Short).Items(); items[len(items)-1].Answer != wire.Overloaded {
		t.Fatal("a session may wait for more than 16 MiB")
	}
	loaded, err := load(l.File, 0, save(t, l.Ledger))
	if err != nil {
		t.Fatal(err)
	}
	l.Stamp(new(*greedy).Frame(leave...))
	l.Undo()
	expect(t, l.Stamp(greedy.Frame(ledgertest.Acquire(1<<20, lock.Shared, "0"))), greedy, "overloaded")
	l.Stamp(greedy.Frame(leave...))
	expect(t, l.Stamp(greedy.Frame(ledgertest.Acquire(2<<20, lock.Shared, "0"))), greedy, "queued")
	for _, b := range l.Batches[loaded.Tip().Index:] {
		if _, err := loaded.Replay(&b.Header, &b.Body); err != nil {
			t.Fatalf("batch %d: %v", b.Header.Index, err)
		}
	}
}

func TestWaitersOnOneRecordLeaveRoomForOthers(t *testing.T) {
	l := newLog(t)
	holder, busy := l.Worker(1), l.Worker(2)
	l.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "a"), ledgertest.Commit(1, strings.Repeat("x", wire.MaxValue)), ledgertest.Acquire(2, lock.Exclusive, "a")))
	var wait []wire.Op
	for op := range uint64(5000) {
		wait = append(wait, ledgertest.Acquire(op+1, lock.Shared, "a"))
	}
	l.Stamp(busy.Frame(wait...))
	expect(t, l.Stamp(busy.Frame(ledgertest.Acquire(1<<20, lock.Shared, "b"))), busy, "taken")
	b := l.Stamp(holder.Frame(ledgertest.Release(2)))
	if granted := b.Part(busy.Short).Entries; len(granted) != len(wait) || len(granted[len(wait)-1].Value) != wire.MaxValue || wire.Size(b.Deliver(busy.Short, 0)) > 2<<20 {
		t.Errorf("%d grants in %d bytes", len(granted), wire.Size(b.Deliver(busy.Short, 0)))
	}
}

func TestRefusedBatchSparesASnapshot(t *testing.T) {
	l := newLog(t)
	s := l.Ledger.Snapshot()
	if _, err := l.Ledger.Replay(&wire.Header{Rules: wire.Rules, Epoch: 1, Index: s.Position.Index + 1, Prev: s.Position.Hash}, &wire.Body{}); !errors.Is(err, ledger.ErrRoot) {
		t.Fatal(err)
	}
	if _, err := drain(s, func() {}); err != nil {
		t.Fatal(err)
	}
}

func TestLoaderRefusesWhatIsNotThisShardsWholeSnapshot(t *testing.T) {
	w := newWorld(t, 1, retentions[1], true)
	for range 10 {
		w.step()
	}
	whole := slices.Concat(save(t, w.Ledger)...)
	if _, err := load(w.File, 0, [][]byte{whole}); err != nil {
		t.Fatal(err)
	}
	if _, err := load(w.File, 1, [][]byte{whole}); err == nil {
		t.Error("loaded into another shard")
	}
	if _, err := load(cluster.Generate(2, 5, 1, 2).File, 0, [][]byte{whole}); err == nil {
		t.Error("loaded into another cluster")
	}
	for n := 0; n < len(whole); n += 1 + len(whole)/100 {
		if _, err := load(w.File, 0, [][]byte{whole[:n]}); err == nil {
			t.Fatalf("loaded the first %d of %d bytes", n, len(whole))
		}
	}
}

// mostNames returns as many names as a request may have under any rules, even if all have the longest value.
func mostNames() (names []string) {
	for i := range wire.EarlierMaxRecords {
		names = append(names, fmt.Sprintf("%03d", i))
	}
	return names
}

// stampRead stamps operations, and has their client acknowledge the answer.
func stampRead(l *ledgertest.Log, c *ledgertest.Client, ops ...wire.Op) wire.Answer {
	part := l.Stamp(c.Frame(ops...)).Part(c.Short)
	c.Acked = part.Seq
	if items := part.Items(); len(items) > 0 {
		return items[0].Answer
	}
	return 0
}

// All of a session's tickets end in one batch and one part, which every node must make and keep.
func TestSessionThatNeverReleasesIsRefusedUntilItDoes(t *testing.T) {
	l := newLog(t)
	leaky, op, names := l.Worker(1), uint64(1), namesIn(l, "", wire.MaxRecords)
	acquire := func() wire.Answer {
		op++
		return stampRead(l, leaky, ledgertest.Acquire(op, lock.Shared, names...))
	}
	for acquire() != wire.Overloaded {
		if op*wire.MaxRecords*(uint64(len(wire.Packed{}))+wire.MaxName) > wire.MaxMessage {
			t.Fatalf("%d tickets, and no refusal", op*wire.MaxRecords)
		}
	}
	loaded, err := load(l.File, 0, save(t, l.Ledger))
	if err != nil {
		t.Fatal(err)
	}
	l.Stamp(new(*leaky).Frame(ledgertest.Release(2)))
	l.Undo()
	if acquire() != wire.Overloaded {
		t.Error("a release that was undone has made room")
	}
	if stampRead(l, leaky, ledgertest.Release(2)); acquire() != 0 {
		t.Error("a release has made no room")
	}
	for _, b := range l.Batches[loaded.Tip().Index:] {
		if _, err := loaded.Replay(&b.Header, &b.Body); err != nil {
			t.Fatalf("batch %d: %v", b.Header.Index, err)
		}
	}
}

// Values may grow while a session waits for them, so the part that grants them can fill a message.
func TestLongPartIsSavedInShortChunks(t *testing.T) {
	l := newLog(t)
	writer, reader, names := l.Worker(1), l.Worker(2), mostNames()
	var take, write []wire.Op
	for i, name := range names {
		take = append(take, ledgertest.Acquire(uint64(i+1), lock.Exclusive, name))
		write = append(write, ledgertest.Commit(uint64(i+1), name+strings.Repeat("x", wire.MaxValue-len(name))))
	}
	stampRead(l, writer, append(take, ledgertest.Acquire(1000, lock.Exclusive, names...))...)
	stampRead(l, reader, ledgertest.Acquire(1, lock.Shared, names...))
	for some := range slices.Chunk(write, 16) {
		stampRead(l, writer, some...)
	}
	stampRead(l, writer, ledgertest.Release(1000))
	chunks := save(t, l.Ledger)
	for _, chunk := range chunks {
		if len(chunk) > wire.MaxRequest {
			t.Fatalf("a chunk of %d bytes", len(chunk))
		}
	}
	loaded, err := load(l.File, 0, chunks)
	if err != nil {
		t.Fatal(err)
	}
	b := l.Stamp(reader.Frame())
	result, err := loaded.Replay(&b.Header, &b.Body)
	if err != nil {
		t.Fatal(err)
	}
	if got := result.Deliver(0, 0, &b.Header, wire.Certificate{}).Parts; len(got[0]) < len(names)*wire.MaxValue || !slices.EqualFunc(got, b.Deliver(reader.Short, reader.Acked).Parts, bytes.Equal) {
		t.Error("the loaded ledger does not deliver the grants")
	}
}

func TestSnapshotHasSessionsAsTheyWereAtItsStart(t *testing.T) {
	l, names := newLog(t), mostNames()
	fill(l, otherKey(l, 100), names)
	reader, idle := l.Worker(1), l.Worker(2)
	l.Stamp(reader.Frame(ledgertest.Acquire(1, lock.Shared, names...)), idle.Frame())
	want, s := l.Ledger.SessionBytes(), l.Ledger.Snapshot()
	l.Stamp(reader.Frame(ledgertest.Release(1)), l.Worker(3).Frame(ledgertest.Acquire(1, lock.Shared, "a")))
	if s.Queued() > 1<<20 {
		t.Errorf("%d bytes were copied while the shard waited", s.Queued())
	}
	l.Age(2 * wire.ForgetAfter)
	if _, known := l.Ledger.Holder(idle.ID); known {
		t.Fatal("the idle session is not forgotten")
	}
	chunks, err := drain(s, func() {})
	if err != nil {
		t.Fatal(err)
	}
	if loaded, err := load(l.File, 0, chunks); err != nil || !bytes.Equal(loaded.SessionBytes(), want) {
		t.Errorf("the snapshot has other sessions: %v", err)
	}
}

func TestASnapshotFindsALongValueWhoseNameHasMoved(t *testing.T) {
	l := newLog(t)
	c, long := l.Worker(1), strings.Repeat("x", wire.LongValue)
	c.Acked = 1 << 62
	const names = 4000 // more than a page of them
	write := func(op uint64, value string) (ops []wire.Op) {
		for n := range uint64(names) {
			ops = append(ops, ledgertest.Acquire(op+n, lock.Exclusive, fmt.Sprint(n)), ledgertest.Commit(op+n, value))
		}
		return ops
	}
	l.Stamp(c.Frame(append(write(1, ""), ledgertest.Acquire(names+1, lock.Exclusive, "long"), ledgertest.Commit(names+1, long))...))
	s := l.Ledger.Snapshot()
	l.Stamp(c.Frame(append(write(2*names, strings.Repeat("y", 50)), ledgertest.Acquire(3*names, lock.Shared, "long"))...))
	l.Stamp()
	chunks, _ := drain(s, func() {})
	loaded, err := load(l.File, 0, chunks)
	if err != nil {
		t.Fatal(err)
	}
	if r, _ := loaded.Record([]byte("long")); string(r.Value) != long {
		t.Errorf("the value has %d bytes", len(r.Value))
	}
}
