package ledger_test

import (
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func withGateways(t *testing.T) (l *lt.Log, first, second *lt.Client) {
	l = lt.New(t, cluster.Generate(1, 3, 1, 1))
	first, second = l.Open(101, l.Client(cluster.Gateway, 0)), l.Open(102, l.Client(cluster.Gateway, 1))
	l.Stamp(first.Frame(), second.Frame())
	return l, first, second
}

func TestCarriedAndDirectFramesRunInTheirWorkersOrder(t *testing.T) {
	l, first, second := withGateways(t)
	var frames []wire.Frame
	for n := range 5 {
		frames = append(frames, l.Worker(wire.ShortID(9-n)).Raw(l.Now-100+int64(n), lt.Encode(lt.Acquire(1, lock.Exclusive, "a"))))
	}
	b := l.Stamp(first.Bundle(frames[4], frames[1]), frames[2], second.Bundle(frames[3], frames[0]))
	var tickets []uint64
	for i := range frames {
		tickets = append(tickets, b.Part(frames[i].Session.Short()).Entries[0].Ticket)
	}
	if !slices.IsSorted(tickets) {
		t.Errorf("the tickets are %v", tickets)
	}
}

func TestAWriteThatComesByEveryWayIsSavedOnce(t *testing.T) {
	l, first, second := withGateways(t)
	c := l.Worker(1)
	l.Stamp(c.Frame())
	add := c.Frame(lt.Add(1, l.Ledger.Tip().Index, "a"))
	b := l.Stamp(first.Bundle(add, add), second.Bundle(add), add)
	later := l.Stamp(first.Bundle(c.First, add))
	if r, _ := l.Ledger.Record([]byte("a")); r.After.Version != 1 {
		t.Errorf("the record has version %d", r.After.Version)
	}
	if told := slices.Concat(b.Part(first.Short).Items(), later.Part(first.Short).Items()); len(told) > 0 {
		t.Errorf("the gateway is told of repeats: %v", told)
	}
}

func TestOnlyAGatewayInGoodStandingCarries(t *testing.T) {
	l, revoked, _ := withGateways(t)
	operator := l.Open(103, l.Client(cluster.Operator, 0))
	l.Stamp(operator.Frame(wire.RevokeOp(1, l.File, l.File.Revoke(l.Owner, revoked.Member.Credential.Key))))
	again, fresh := l.Open(104, revoked.Member), l.Open(105, l.Client(cluster.Gateway, 2))
	for n, by := range []*lt.Client{revoked, operator, again, fresh} {
		c := l.Worker(wire.ShortID(n + 1))
		l.Stamp(by.Frame(), by.Bundle(c.Frame()))
		if ran := l.Ledger.Stamp(c.ID).Frame > 0; ran != (by == fresh) {
			t.Errorf("carrier %d: the frame has run: %v", n, ran)
		}
	}
}

func TestAGatewayLocksAndEvictsNothing(t *testing.T) {
	l, g, other := withGateways(t)
	revoke := wire.RevokeOp(4, l.File, l.File.Revoke(l.Owner, other.Member.Credential.Key))
	items := l.Stamp(g.Frame(lt.Acquire(1, lock.Shared, "a"), lt.Get(2, "a"), wire.Op{Verb: wire.Evict, Number: 3, Session: other.ID}, revoke)).Part(g.Short).Items()
	if len(items) != 4 || slices.ContainsFunc(items, func(it wire.Item) bool { return it.Answer != wire.Denied }) {
		t.Errorf("it is answered %v", items)
	}
}

func TestAGatewayIsToldWhyAFrameIsSkipped(t *testing.T) {
	l, g, _ := withGateways(t)
	l.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 1, Tickets: 1 << 20, Bytes: 1 << 20, Unread: 1 << 20, Silence: time.Hour}
	}
	c, unknown := l.Worker(1), l.Worker(3)
	l.Stamp(c.Frame())
	c.Frame()
	unknown.Frame()
	bundle := g.Bundle(c.First, c.Frame(), l.Worker(2).Frame(), unknown.Frame())
	got := make([]wire.Answer, len(bundle.Bundled))
	for _, it := range l.Stamp(bundle).Part(g.Short).Items() {
		if number, i := wire.SkippedFrame(it.Op); number == bundle.Number {
			got[i] = it.Answer
		}
	}
	if want := []wire.Answer{0, wire.Busy, wire.Overloaded, wire.NotOpen}; !slices.Equal(got, want) {
		t.Errorf("the answers are %v, want %v", got, want)
	}
}

func TestANamedGatewayOutlastsSnapshotsAndNotAnUndo(t *testing.T) {
	l, first, second := withGateways(t)
	c := l.Worker(1)
	expect := func(when string, via *wire.SessionID, continues bool) {
		t.Helper()
		tip := l.Ledger.Tip().Index
		p := l.Stamp(c.Frame()).Result.Parts[0]
		if (p.Via == nil) != (via == nil) || via != nil && *p.Via != *via || (p.Since == tip) != continues {
			t.Errorf("%s: the part goes to %v, and follows batch %d of %d", when, p.Via, p.Since, tip)
		}
	}
	c.Via = &first.ID
	expect("named", &first.ID, false)
	expect("later", &first.ID, true)
	c.Via = &first.ID
	expect("named again", &first.ID, false)

	before := *c
	c.Via = &second.ID
	expect("moved", &second.ID, false)
	l.Undo()
	*c = before
	expect("undone", &first.ID, true)

	var err error
	if l.Ledger, err = load(l.File, 0, save(t, l.Ledger)); err != nil {
		t.Fatal(err)
	}
	expect("loaded", &first.ID, false)
	c.Via = new(wire.SessionID)
	expect("direct", nil, false)
}
