package ledger_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func peekAt(name string) wire.Op { return wire.Op{Verb: wire.Peek, Number: 1, Name: []byte(name)} }

func isOpen(home wire.Ref) wire.Op {
	return wire.Op{Verb: wire.IsOpen, Number: 1, Across: &wire.Across{Home: home}}
}

// sees also wants the record's chain as it was.
func (p *party) sees(value string, home *wire.Ref) {
	p.s.t.Helper()
	name := p.s.names[p.log.Shard]
	before, _ := p.log.Ledger.Record([]byte(name))
	items := partOf(p.s.t, p.s.append(p.log, wire.Body{Frames: []wire.Frame{p.Frame(peekAt(name))}}), p.ID).Items()
	if after, _ := p.log.Ledger.Record([]byte(name)); len(items) != 1 || items[0].Answer != wire.Sighted || after.Entry != before.Entry {
		p.s.t.Fatalf("a peek gives %+v, or has changed its record", items)
	}
	if s := items[0].Sight(); string(s.Value) != value || (s.Home == nil) != (home == nil) || home != nil && *s.Home != *home {
		p.s.t.Fatalf("a peek gives %+v, want %q and the home %v", s, value, home)
	}
}

func TestAPeekNamesTheHomeThatMayHaveDecided(t *testing.T) {
	s := newShards(t)
	home, pin, near, far := s.party(0, 1), s.party(1, 1), s.party(0, 2), s.party(1, 2)
	far.sees("", nil)
	home.must(home.acquire(), 0)
	pin.must(pin.pin(home.ref()), 0)
	waiter := s.party(1, 3)
	waiter.must(waiter.acquire(), 0)
	near.must(isOpen(home.ref()), wire.Busy)
	near.sees("", nil)
	far.sees("", new(home.ref()))
	far.must(isOpen(home.ref()), wire.Nonsense)

	home.must(home.decide("new", pin.ref()), 0)
	near.must(isOpen(home.ref()), wire.NotOpen)
	near.must(isOpen(wire.Ref{Op: 1}), wire.NotOpen)
	near.sees("new", nil)
	far.sees("", new(home.ref()))
	pin.must(lt.Commit(pin.op, "new"), 0)
	far.sees("new", nil)
	near.must(peekAt(s.names[1]), wire.Nonsense)
}

func TestAPeekIsRefusedWhereAGetWouldBe(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	l := lt.New(t, x)
	reader, holder := l.Open(1, limited(t, x, cluster.Reader, 0)), l.Worker(2)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "rates/a")))
	expectFirst(t, l, reader, peekAt("rates/a"), wire.Sighted)
	expectFirst(t, l, reader, peekAt("secret"), wire.Forbidden)
	expectFirst(t, l, holder, peekAt(wire.OncePrefix+"id"), wire.Nonsense)
	operator := l.Open(3, l.Client(cluster.Operator, 0))
	l.Stamp(operator.Frame(wire.RevokeOp(1, l.File, l.File.Revoke(l.Owner, reader.Member.Credential.Key))))
	expectFirst(t, l, reader, peekAt("rates/a"), wire.Denied)
	expectFirst(t, l, reader, isOpen(wire.Ref{Session: holder.ID, Op: 1}), wire.Denied)
	expectFreeze(t, l, cluster.Frozen, 5, wire.Busy)
	expectFirst(t, l, holder, peekAt("a"), wire.Frozen)

	old := lt.NewUnder(t, x, 0, 4)
	expectFirst(t, old, old.Worker(1), peekAt("a"), wire.Nonsense)
}

func TestASessionThatReadsNoSightsIsRefusedMore(t *testing.T) {
	l := jobLog(t)
	c := l.Worker(1)
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a"), lt.Commit(1, string(make([]byte, wire.MaxValue)))))
	ops := make([]wire.Op, 5000)
	for i := range ops {
		ops[i] = peekAt("a")
	}
	items := l.Stamp(c.Frame(ops...)).Part(c.Short).Items()
	if items[0].Answer != wire.Sighted || items[len(items)/2].Answer != wire.Overloaded {
		t.Fatalf("the answers are %d and %d", items[0].Answer, items[len(items)/2].Answer)
	}
}

func TestAPeekOrAFreeRecordIsNotRefusedForItsSessionsWaiters(t *testing.T) {
	for rules, want := range map[uint16]wire.Answer{5: wire.Overloaded, wire.Rules: wire.Sighted} {
		l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
		holder, busy := l.Worker(1), l.Worker(2)
		l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "a"), lt.Commit(1, string(make([]byte, wire.MaxValue))), lt.Acquire(2, lock.Exclusive, "a")))
		var jobs []wire.Op
		for op := range uint64(300) {
			jobs = append(jobs, lt.Add(op+1, l.Ledger.Tip().Index, "a"))
		}
		stampRead(l, busy, jobs...)
		if get, peek := stampRead(l, busy, lt.Get(1000, "a")), stampRead(l, busy, peekAt("a")); get != wire.Overloaded || peek != want {
			t.Errorf("under rules %d, a Get is answered %d and a peek %d", rules, get, peek)
		}
		if free := stampRead(l, busy, lt.Get(1001, "b")); (free == wire.Overloaded) != (rules == 5) {
			t.Errorf("under rules %d, a Get of a free record is answered %d", rules, free)
		}
	}
}
