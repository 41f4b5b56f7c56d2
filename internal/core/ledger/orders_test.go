package ledger_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (s *shards) operator(shard int, id wire.ShortID) *party {
	l := s.logs[shard]
	return &party{Client: l.Open(id, l.Client(cluster.Operator, 9)), s: s, log: l}
}

// another is a new session of p's client, under another short id.
func (p *party) another(id wire.ShortID) *party {
	next := p.s.party(int(p.log.Shard), id)
	next.Signer = p.Signer
	return next
}

func (p *party) eviction() wire.Op {
	return wire.Op{Verb: wire.EvictClient, Client: &wire.Identity{Key: p.Member.Key.Public(), Signer: p.Signer.Public()}}
}

func TestAnEvictionBarsTheSessionsThatAClientHasAndWillHave(t *testing.T) {
	s := newShards(t)
	holder := s.party(0, 1)
	waiter, copied := holder.another(2), s.party(0, 3)
	holder.must(holder.acquire(), 0)
	waiter.must(waiter.acquire(), 0)
	for shard := range 2 { // it has no session in the second
		s.operator(shard, 9).must(holder.eviction(), wire.Done)
	}
	s.expect("-* - -")
	holder.must(lt.Commit(1, "a"), wire.Denied)
	holder.expire()
	copied.must(copied.acquire(), 0)

	for range 15 {
		s.wait(tick)
		s.jump(wire.ForgetAfter / 10)
	}
	for shard := range 2 {
		woken := s.party(shard, 1).another(4)
		woken.must(woken.acquire(), wire.Denied)
	}
}

func TestOnlyAnOperatorEvictsAClient(t *testing.T) {
	s := newShards(t)
	c, evicted := s.party(0, 1), s.operator(0, 2)
	s.stranger(0).must(c.eviction(), wire.Denied)
	s.operator(0, 3).must(evicted.eviction(), wire.Done)
	evicted.must(c.eviction(), wire.Denied)
	c.must(c.acquire(), 0)
}

func TestAShardWithNoRoomForAnEvictionSaysSoUntilAKeyIsRevoked(t *testing.T) {
	s := newShards(t)
	l, operator, first, late := s.logs[0], s.operator(0, 9), s.party(0, 1), s.party(0, 2)
	retired := l.Client(cluster.Worker, 1).Key.Public()
	ops := []wire.Op{first.eviction()}
	for n := range uint32(ledger.MaxEvicted - 1) {
		client := wire.Identity{Key: retired}
		binary.BigEndian.PutUint32(client.Signer[:], n)
		ops = append(ops, wire.Op{Verb: wire.EvictClient, Client: &client})
	}
	operator.Acked = partOf(t, l.Stamp(operator.Frame(ops...)), operator.ID).Seq

	late.must(late.acquire(), 0)
	operator.must(late.eviction(), wire.Full)
	late.must(lt.Commit(1, "a"), wire.Denied)
	operator.must(first.eviction(), wire.Done)
	first.must(first.acquire(), wire.Denied)

	operator.must(wire.RevokeOp(0, l.File, l.File.Revoke(l.Owner, retired)), wire.Done)
	operator.must(late.eviction(), wire.Done)
	again := late.another(3)
	again.must(again.acquire(), wire.Denied)
}

func TestAFirstFrameNeedsItsSignersSignature(t *testing.T) {
	for rules, want := range map[uint16]int{2: 1, 3: 0} {
		l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
		c := l.Worker(1)
		c.Uncosigned = true
		if got := len(l.Stamp(c.Frame()).Result.Frames); got != want {
			t.Errorf("rules %d take %d frames without a cosignature", rules, got)
		}
	}
}

// Whatever the order in which they arrive, orders against all coordinators leave one.
func TestNoRevocationLeavesAShardWithoutACoordinator(t *testing.T) {
	x := cluster.Generate(1, 3, 3, 1)
	key := func(n int) sig.PublicKey { return x.File.Coordinators[n].Key }
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		l := lt.New(t, x)
		c := l.Open(1, l.Client(cluster.Operator, 0))
		var ops []wire.Op
		for _, n := range append(order, order[0]) {
			ops = append(ops, wire.RevokeOp(0, x.File, x.File.Revoke(x.Owner, key(n))))
		}
		last := ops[2]
		alone, unchecked := last, last
		alone.Successors, unchecked.Verb = nil, wire.RevokeUnchecked
		var got []wire.Answer
		for _, it := range l.Stamp(c.Frame(append(ops, alone, unchecked)...)).Part(1).Items() {
			got = append(got, it.Answer)
		}
		want := []wire.Answer{wire.Done, wire.Done, wire.Refused, wire.Done, wire.Refused, wire.Refused}
		if !slices.Equal(got, want) || l.Ledger.Revoked(key(order[2])) {
			t.Errorf("in the order %v, the answers are %v", order, got)
		}
	}
}

func TestASuccessorThatHasBeenRemovedDoesNotCount(t *testing.T) {
	for rules, want := range map[uint16]wire.Answer{3: wire.Done, wire.Rules: wire.Refused} {
		x := cluster.Generate(1, 3, 2, 1)
		l := lt.NewUnder(t, x, 0, rules)
		l.HandOver(x.Change(func(f *cluster.File) { f.Coordinators = f.Coordinators[:1] }))
		op := wire.RevokeOp(0, x.File, x.File.Revoke(x.Owner, x.File.Coordinators[0].Key))
		if !wire.ListedSuccessors.In(rules) {
			op.Verb = wire.Revoke
		}
		if got := l.Stamp(l.Open(1, l.Client(cluster.Operator, 0)).Frame(op)).Part(1).Items()[0].Answer; got != want {
			t.Errorf("under rules %d, the answer is %v", rules, got)
		}
	}
}

// Its own release could not read them, and so ran none of the frame's later operations.
func TestRules2KnowNeitherOfTheNewOrders(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 2)
	key := l.Client(cluster.Worker, 7).Key.Public()
	for n, op := range []wire.Op{{Verb: wire.EvictClient, Client: &wire.Identity{Key: key}}, wire.RevokeOp(0, l.File, l.File.Revoke(l.Owner, key))} {
		c := l.Open(wire.ShortID(n), l.Client(cluster.Operator, 0))
		expect(t, l.Stamp(c.Frame(op, lt.Acquire(1, lock.Shared, "a"))), c, "nonsense")
	}
}

func TestOnlyRules2KeepTheRevocationLockForOperators(t *testing.T) {
	for rules := uint16(wire.FirstRules); rules <= wire.Rules; rules++ {
		for _, role := range []cluster.Role{cluster.Reader, cluster.Worker, cluster.Operator} {
			l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
			answer := l.Stamp(l.Open(1, l.Client(role, 0)).Frame(lt.Acquire(1, lock.Shared, "lockledger/revoke-coordinator"))).Part(1).Items()[0].Answer
			if denied := rules == 2 && role != cluster.Operator; denied != (answer == wire.Denied) {
				t.Errorf("under rules %d, a %v gets the answer %d", rules, role, answer)
			}
		}
	}
}
