package ledger_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// firstAnswer stamps one operation, and returns its answer, or zero if entries are that.
func firstAnswer(l *lt.Log, c *lt.Client, op wire.Op) wire.Answer {
	b := l.Stamp(c.Frame(op))
	parts := b.Result.Deliver(0, 0, &b.Header, wire.Certificate{}).Parts
	part, _ := wire.ParsePart(parts[len(parts)-1])
	for _, it := range part.All {
		return it.Answer
	}
	return 0
}

func freezeOp(x *cluster.Fixture, state cluster.State, number uint64) wire.Op {
	return wire.Op{Verb: wire.Freeze, Number: 1, Freeze: new(x.File.Freeze(x.Owner, state, number))}
}

func expectFreeze(t *testing.T, l *lt.Log, state cluster.State, number uint64, want wire.Answer) {
	t.Helper()
	operator := l.Open(wire.ShortID(100+len(l.Batches)), l.Client(cluster.Operator, 0))
	if got := firstAnswer(l, operator, freezeOp(l.Fixture, state, number)); got != want {
		t.Fatalf("order %d, to be %v: the answer is %d, not %d", number, state, got, want)
	}
}

func TestAFrozenShardDrawsNoTicketAndLetsItsQueuesFinish(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	holder, waiter := l.Worker(1), l.Worker(2)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "a")))
	l.Stamp(waiter.Frame(lt.Acquire(1, lock.Exclusive, "a")))
	if firstAnswer(l, l.Worker(3), freezeOp(l.Fixture, cluster.Frozen, 5)) != wire.Denied ||
		firstAnswer(l, l.Open(4, l.Client(cluster.Operator, 1)), freezeOp(l.ChangeOwner(), cluster.Frozen, 5)) != wire.Denied {
		t.Fatal("a worker, or another key than the owner's, can freeze")
	}
	expectFreeze(t, l, cluster.Frozen, 5, wire.Busy)
	for _, op := range []wire.Op{lt.Acquire(2, lock.Shared, "b"), lt.Get(3, "b"), lt.Add(4, wire.NoWindow, "b")} {
		if got := firstAnswer(l, holder, op); got != wire.Frozen {
			t.Fatalf("verb %d is answered %d", op.Verb, got)
		}
	}
	l.Stamp(holder.Frame(lt.Commit(1, "1")))
	expectFreeze(t, l, cluster.Frozen, 5, wire.Busy)
	l.Stamp(waiter.Frame(lt.Commit(1, "2")))
	expectFreeze(t, l, cluster.Frozen, 5, wire.Done)
	expectFreeze(t, l, cluster.Thawed, 4, wire.Refused)
	expectFreeze(t, l, cluster.Thawed, 6, wire.Done)
	if l.Undo(); l.Ledger.State() != cluster.Frozen {
		t.Fatal("a thaw that was undone still counts")
	}
	expectFreeze(t, l, cluster.Thawed, 6, wire.Done)

	loader := ledger.NewLoader(l.File, 0)
	err := l.Ledger.Save(loader.Add)
	if err == nil {
		l.Ledger, err = loader.Ledger()
	}
	if err != nil {
		t.Fatal(err)
	}
	expectFreeze(t, l, cluster.Frozen, 5, wire.Refused)
}

func TestOnlyTheFirstShardSealsTheOthers(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 2)
	first, second := lt.NewShard(t, x, 0), lt.NewShard(t, x, 1)
	if expectFreeze(t, second, cluster.Sealed, 1, wire.Busy); second.Ledger.State() != cluster.Thawed {
		t.Fatal("the second shard has sealed itself")
	}
	expectFreeze(t, second, cluster.Thawed, 2, wire.Done)
	expectFreeze(t, first, cluster.Sealed, 1, wire.Done)
	lost := len(first.Batches)
	for range 10 {
		first.Wait(100 * time.Millisecond)
	}
	for _, b := range first.Batches[lost:] {
		for _, m := range b.Carried() {
			second.Append(wire.Body{Carried: []wire.Carried{*m}})
		}
	}
	for _, l := range []*lt.Log{first, second} {
		expectFreeze(t, l, cluster.Thawed, 3, wire.Refused)
	}
	if got := ledger.StateOf([]*ledger.Ledger{first.Ledger, second.Ledger}); got != cluster.Sealed {
		t.Errorf("the cluster is %v", got)
	}
}

func TestAFrozenShardWritesALaterPinOnlyOnItsHomesWord(t *testing.T) {
	s := newShards(t)
	home, one, cheat := s.party(0, 1), s.party(1, 1), s.party(2, 1)
	home.must(home.acquire(), 0)
	for _, l := range s.logs {
		expectFreeze(t, l, cluster.Frozen, 1, wire.Busy)
	}
	for _, p := range []*party{one, cheat} {
		p.log.Ledger = reload(t, p.log)
		p.must(p.pin(home.ref()), 0)
		p.log.Ledger = reload(t, p.log)
	}
	home.must(home.decide("a", one.ref()), 0)
	one.must(lt.Commit(1, "b"), wire.Orphaned)
	cheat.must(lt.Commit(1, "b"), wire.Orphaned)
	s.carry()
	s.expect("a1 a1 -")
	for _, l := range s.logs {
		operator := l.Open(99, l.Client(cluster.Operator, 0))
		s.append(l, wire.Body{Frames: []wire.Frame{operator.Frame(freezeOp(l.Fixture, cluster.Frozen, 1))}})
		s.carry()
		l.Ledger = reload(t, l)
		expectFreeze(t, l, cluster.Frozen, 1, wire.Done)
	}
	cheat.must(cheat.pin(home.ref()), wire.Frozen)
}
