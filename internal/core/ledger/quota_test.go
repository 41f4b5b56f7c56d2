// These tests take gigabytes, which the race detector would multiply.

//go:build !race

package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestSessionsOfOneKeyShareALimitOnUnreadBytes(t *testing.T) {
	l, names := newLog(t), mostNames()
	fill(l, otherKey(l, 100), names)
	read := lt.Acquire(1, lock.Shared, names...)
	var frames []wire.Frame
	for id := range wire.ShortID(40) {
		frames = append(frames, l.Worker(id+1).Frame(read))
	}
	b, size := l.Stamp(frames...), 0
	for _, p := range b.Result.Parts {
		size += p.Unacked[0].Size()
	}
	if size>>20 < 256 || size>>20 > 256+17 {
		t.Fatalf("one batch gave one key %d MiB", size>>20)
	}
	if stampRead(l, otherKey(l, 101), lt.Acquire(1, lock.Shared, "a")) != 0 {
		t.Error("another key is refused")
	}
	loaded, err := load(l.File, 0, save(t, l.Ledger))
	if err != nil {
		t.Fatal(err)
	}
	restarted, op := l.Worker(50), uint64(0)
	acquire := func() wire.Answer {
		op++
		return stampRead(l, restarted, lt.Acquire(op, lock.Shared, "a"))
	}
	l.Age(3 * time.Second)
	if acquire() != wire.Overloaded {
		t.Error("sessions were dropped before they had been silent for long")
	}
	l.Wait(time.Second)
	l.Undo()
	if l.Now -= int64(time.Second); acquire() != wire.Overloaded {
		t.Error("drops that were undone have made room")
	}
	l.Wait(time.Second)
	gone := dropped(l.Batches[len(l.Batches)-1].Result)
	if len(gone) != 9 || acquire() != 0 {
		t.Fatalf("dropped: %v; want the 9 beyond 128 MiB, and room", gone)
	}
	for _, b := range l.Batches[loaded.Tip().Index:] {
		result, err := loaded.Replay(&b.Header, &b.Body)
		if err != nil || !slices.Equal(dropped(result), dropped(b.Result)) {
			t.Fatalf("batch %d differs after loading: %v", b.Header.Index, err)
		}
	}
	if loaded, err = load(l.File, 0, save(t, l.Ledger)); err != nil {
		t.Fatal(err)
	}
	if fit := loaded.Fit(&frames[gone[0].Short()-1]); fit != ledger.Stamped {
		t.Errorf("the frame of a session whose parts were freed is %v after loading", fit)
	}
	if r, _ := loaded.Record([]byte(names[0])); r.After.Holders != 16 {
		t.Errorf("%d holders: a drop has ended locks within their lease", r.After.Holders)
	}
}

func TestPartStopsGrowingOnceNoMessageHoldsIt(t *testing.T) {
	lengthy.Test(t)
	overfillPart(t, uint16(wire.SwampedWaitersStall)-1)
	overfillPart(t, wire.Rules)
}

func overfillPart(t *testing.T, rules uint16) {
	l := lt.NewUnder(t, newLog(t).Fixture, 0, rules)
	writer, reader, beside := otherKey(l, 1), l.Worker(2), l.Worker(3)
	const n = 2 * wire.MaxMessage / wire.MaxValue
	var names []string
	for i := range n {
		names = append(names, fmt.Sprintf("%04d", i))
	}
	var gates []wire.Op
	for i, name := range names {
		stampRead(l, writer, lt.Acquire(uint64(i+1), lock.Exclusive, name))
	}
	for i := 0; i < n; i += wire.EarlierMaxRecords {
		op := uint64(n + 1 + i)
		stampRead(l, writer, lt.Acquire(op, lock.Exclusive, names[i:i+wire.EarlierMaxRecords]...))
		stampRead(l, reader, lt.Acquire(op, lock.Shared, names[i:i+wire.EarlierMaxRecords]...))
		gates = append(gates, lt.Release(op))
	}
	stampRead(l, beside, lt.Acquire(1, lock.Shared, names[n-1]))
	for i, name := range names {
		stampRead(l, writer, lt.Commit(uint64(i+1), name+strings.Repeat("x", wire.MaxValue-len(name))))
	}
	b := l.Stamp(writer.Frame(gates...))
	if size := slices.MaxFunc(b.Result.Parts[1].Unacked, func(a, b wire.Rope) int { return a.Size() - b.Size() }).Size(); size > wire.MaxMessage {
		t.Errorf("a part of %d MiB", size>>20)
	}
	var want []wire.SessionID
	if !wire.SwampedWaitersStall.In(rules) {
		want = append(want, reader.ID)
	}
	if got := dropped(b.Result); !slices.Equal(got, want) {
		t.Errorf("dropped under rules %d: %v", rules, got)
	}
	if want == nil { // the reader is ahead in that queue, and needs three deliveries
		for range 2 {
			reader.Acked = l.Ledger.Stamp(reader.ID).Seq
			if b = l.Stamp(reader.Frame()); len(dropped(b.Result)) > 0 || l.Ledger.Open(reader.ID) != n {
				t.Fatal("the reader has lost its session or a place")
			}
		}
	}
	expect(t, b, beside, "granted")
}

func TestOneCommitGrantsOneKeyNoMoreThanAGiB(t *testing.T) {
	l := newLog(t)
	writer := otherKey(l, 1<<40)
	stampRead(l, writer, lt.Acquire(1, lock.Exclusive, "a"))
	frames := slices.Repeat([]wire.Frame{l.Worker(1).Frame(lt.Acquire(1, lock.Shared, "a"))}, 18_000)
	for i := range frames {
		frames[i].Session = madeUp(i + 1) // the ledger checks no signature
	}
	l.Stamp(frames...)
	b, size := l.Stamp(writer.Frame(lt.Commit(1, strings.Repeat("x", wire.MaxValue)))), 0
	kept := 0
	for _, p := range b.Result.Parts {
		size += p.Unacked[len(p.Unacked)-1].Size()
		for _, part := range p.Unacked {
			if !p.Dropped && p.Session != writer.ID {
				kept += part.Size()
			}
		}
	}
	if kept > 1<<30 {
		t.Errorf("%d bytes are kept for one key", kept)
	}
	// While the batch is built, a dropped session's part still has its entry.
	if size > 1<<30+len(dropped(b.Result))<<10 || len(dropped(b.Result)) > 2000 {
		t.Errorf("%d MiB of parts, and %d sessions dropped", size>>20, len(dropped(b.Result)))
	}
}

func TestSessionsOfOneKeyShareALimitOnTickets(t *testing.T) {
	l, names := newLog(t), make([]string, 250)
	for i := range names {
		names[i] = fmt.Sprintf("%03d", i)
	}
	var ops []wire.Op
	for op := range uint64(100) {
		ops = append(ops, lt.Acquire(op+1, lock.Shared, names...))
	}
	var last *lt.Client
	for id := range wire.ShortID(40) {
		last = l.Worker(id + 1)
		l.Stamp(last.Frame(ops...))
		last.Acked++
		l.Stamp(last.Frame())
		l.Stamp() // or the key would have too much unsettled
	}
	next := l.Worker(50)
	if stampRead(l, next, lt.Acquire(1, lock.Shared, "a")) != wire.Overloaded || stampRead(l, otherKey(l, 51), lt.Acquire(1, lock.Shared, "a")) != 0 {
		t.Error("a million tickets must stop their key, and no other")
	}
	if stampRead(l, last, lt.Release(1)); stampRead(l, next, lt.Acquire(2, lock.Shared, "a")) != 0 {
		t.Error("a release has made no room")
	}
}

func TestKeyStartsNoSessionBeyondItsLimit(t *testing.T) {
	lengthy.Test(t)
	l := newLog(t)
	frames := slices.Repeat([]wire.Frame{l.Worker(1).Frame()}, wire.MaxSessions)
	for i := range frames {
		frames[i].Session = madeUp(i + 1) // the ledger checks no signature
	}
	fit := func(c *lt.Client) ledger.Fit { return l.Ledger.Fit(new(c.Frame())) }
	const id = wire.MaxSessions + 1
	for some := range slices.Chunk(frames, 25_000) {
		l.Stamp(some...)
	}
	if fit(l.Worker(id)) != ledger.Crowded || fit(otherKey(l, id)) != ledger.Next {
		t.Error("the limit must stop its key, and no other")
	}
	if len(l.Stamp(l.Worker(id).Frame()).Result.Parts) > 0 {
		t.Error("a leader may start a session too many")
	}
	for waited := time.Duration(0); fit(l.Worker(id)) != ledger.Next; waited += time.Second {
		if l.Wait(time.Second); waited > 2*wire.ForgetAfter {
			t.Fatal("forgotten sessions still count")
		}
	}
	if l.Undo(); fit(l.Worker(id)) != ledger.Crowded {
		t.Error("sessions that an undo brought back do not count")
	}
}

func TestReadsAreRefusedWhileTheirKeyHasTooMuchUnsettled(t *testing.T) {
	l, names := newLog(t), mostNames()
	fill(l, otherKey(l, 100), names)
	c, op := l.Open(1, l.Client(cluster.Reader, 0)), uint64(0)
	c.Acked = 1 << 62 // in advance, so nothing is ever unread
	read := func() wire.Answer {
		op++
		b := l.Append(wire.Body{Frames: []wire.Frame{c.Frame(lt.Acquire(op, lock.Shared, names[:64]...), lt.Release(op))}})
		return b.Part(1).Items()[0].Answer
	}
	for range 64 {
		if read() != 0 {
			t.Fatalf("read %d of 4 MiB was refused", op)
		}
	}
	if read() != wire.Overloaded {
		t.Fatal("a read beyond 256 MiB was not refused")
	}
	other := otherKey(l, 2)
	expect(t, l.Append(wire.Body{Frames: []wire.Frame{other.Frame(lt.Acquire(1, lock.Shared, "a"))}}), other, "taken")
	loaded, err := load(l.File, 0, save(t, l.Ledger))
	if err != nil {
		t.Fatal(err)
	}
	if l.Ledger = loaded; read() != wire.Overloaded {
		t.Error("loading has made room")
	}
	if l.Stamp(); read() != 0 {
		t.Error("a certificate has made no room")
	}
}

func TestNamesThatWereOnlyLockedAreBoundedByCount(t *testing.T) {
	lockManyNames(t, wire.EarlierMaxRecords)
	lockManyNames(t, wire.MaxRecords)
}

func lockManyNames(t *testing.T, perRequest int) {
	const idle = 1 << 17
	l := newLog(t)
	c, op, n := l.Open(1, l.Client(cluster.Reader, 0)), uint64(0), 0
	c.Acked = 1 << 62
	for ; n < 3*idle; l.Batches = nil {
		var ops []wire.Op
		for range max(8192/perRequest, 1) {
			names := make([]string, perRequest)
			for i := range names {
				names[i], n = fmt.Sprintf("%06d", n), n+1
			}
			op++
			ops = append(ops, lt.Acquire(op, lock.Shared, names...), lt.Release(op))
		}
		l.Stamp(c.Frame(ops...))
	}
	if known := len(slices.Collect(l.Ledger.Records)); known < idle || known > idle+perRequest {
		t.Errorf("%d names are known", known)
	}
	if records, _ := l.Ledger.Size(); records > 3*idle/2 {
		t.Errorf("%d of %d names are still in memory", records, n)
	}
	if again := expect(t, l.Stamp(c.Frame(lt.Acquire(op+1, lock.Shared, "000000"))), c, "taken")[0]; again.Ticket != uint64(n)+1 {
		t.Errorf("a name that had lapsed draws ticket %d, after %d in the shard", again.Ticket, n)
	}
}

func TestARevokedKeyMakesNodesKeepLittle(t *testing.T) {
	l := newLog(t)
	c := l.Worker(1)
	order := l.File.Revoke(l.Owner, c.Member.Credential.Key)
	l.Stamp(c.Frame(), l.Open(2, l.Client(cluster.Operator, 0)).Frame(wire.RevokeOp(0, l.File, order)))
	for batch := range wire.ShortID(2) {
		var firsts []wire.Frame
		for n := range wire.ShortID(300) {
			firsts = append(firsts, l.Worker(1000*(batch+1)+n).Frame())
		}
		l.Stamp(firsts...)
	}
	if _, sessions := l.Ledger.Size(); sessions != 256+1 {
		t.Errorf("%d sessions, with the operator's", sessions)
	}
	unread := 0
	for frame := range uint64(100) {
		var ops []wire.Op
		for op := range uint64(5000) {
			ops = append(ops, lt.Acquire(5000*frame+op+1, lock.Shared, "a"))
		}
		if b := l.Stamp(c.Frame(ops...)); len(b.Result.Parts) > 0 {
			unread = wire.Size(b.Deliver(c.Short, 0))
		}
	}
	if unread < 1<<19 || unread > 3<<19 {
		t.Errorf("it has left %d bytes unread", unread)
	}
}
