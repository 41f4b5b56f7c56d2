package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// limited is a member that reads under "rates/" and, if it is a worker, writes under some prefixes.
func limited(t *testing.T, x *cluster.Fixture, role cluster.Role, expires int64, write ...string) *cluster.Member {
	t.Helper()
	read := []string{"rates/"}
	if role != cluster.Worker {
		read, write = append(read, write...), nil
	}
	rights, err := cluster.NewRights(read, write, expires)
	if err != nil {
		t.Fatal(err)
	}
	return x.Limited(role, 7, rights)
}

func expectFirst(t *testing.T, l *lt.Log, c *lt.Client, op wire.Op, want wire.Answer) {
	t.Helper()
	if items := l.Stamp(c.Frame(op)).Part(c.Short).Items(); len(items) == 0 || items[0].Answer != want {
		t.Fatalf("verb %d on %q gets %+v, not the answer %d", op.Verb, op.Claims, items, want)
	}
}

func restartLedger(t *testing.T, l *lt.Log) {
	t.Helper()
	loader := ledger.NewLoader(l.File, l.Shard)
	err := l.Ledger.Save(loader.Add)
	if err == nil {
		l.Ledger, err = loader.Ledger()
	}
	if err != nil {
		t.Fatal(err)
	}
}

// everyRequest names a record in each way that the rules have.
func everyRequest(mode lock.Mode, name string) (ops []wire.Op) {
	for verb := range wire.Verb(128) {
		op := lt.Acquire(0, mode, name)
		op.Verb, op.Plan, op.Across = verb, lt.Add(0, wire.NoWindow, name).Plan, new(wire.Across)
		if read := new(wire.Op); read.ReadUnder(wire.Rules, lt.Encode(op)) > 0 && len(read.Claims) > 0 {
			ops = append(ops, op)
		}
	}
	return ops
}

func TestAConfinedKeyLocksOnlyWithinItsPrefixes(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	c, number := l.Open(1, limited(t, l.Fixture, cluster.Worker, 0, "own/")), uint64(0)
	outside := slices.Concat(everyRequest(lock.Exclusive, "rates/1"), everyRequest(lock.Shared, "\x00rates/1"))
	for _, name := range []string{"other/1", "own", "\x00other/1", "\x00\x00own/1", "x/own/"} {
		outside = slices.Concat(outside, everyRequest(lock.Shared, name), everyRequest(lock.Exclusive, name))
	}
	for _, op := range append(outside, lt.Acquire(0, lock.Shared, "own/1", "z"), lt.Add(0, wire.NoWindow, "\x00other/1", "own/1")) {
		number++
		op.Number = number
		expectFirst(t, l, c, op, wire.Forbidden)
	}
	if records, _ := l.Ledger.Size(); len(outside) < 60 || records > 0 || l.Ledger.Drawn() > 0 {
		t.Fatalf("%d refused requests have left %d records and %d tickets", len(outside), records, l.Ledger.Drawn())
	}
	for _, op := range []wire.Op{lt.Get(number+1, "own/1", "rates/1"), lt.Add(number+2, wire.NoWindow, "\x00own/1", "own/1"), lt.Acquire(number+3, lock.Exclusive, "own/")} {
		expectFirst(t, l, c, op, 0)
	}
}

// Neither the kind of a refusal nor its place among the other answers may depend on what it was about.
func TestARefusalIsTheSameWhateverOthersHaveDone(t *testing.T) {
	others := map[string][]wire.Op{
		"nothing":     {lt.Get(1, "unrelated")},
		"a write":     {lt.Add(1, wire.NoWindow, "other/1")},
		"a spent id":  {lt.Add(1, wire.NoWindow, "\x00other/1", "other/1")},
		"a held lock": {lt.Acquire(1, lock.Exclusive, "\x00other/1", "other/1")},
	}
	for _, frozen := range []bool{false, true} {
		seen := map[string][]string{}
		for what, ops := range others {
			l := lt.New(t, cluster.Generate(1, 3, 1, 1))
			c := l.Open(1, limited(t, l.Fixture, cluster.Worker, 0, "own/"))
			if l.Stamp(l.Worker(2).Frame(ops...), c.Frame(lt.Add(1, wire.NoWindow, "own/1"))); frozen {
				l.Stamp(l.Open(3, l.Client(cluster.Operator, 0)).Frame(freezeOp(l.Fixture, cluster.Frozen, 1)))
			}
			var told []byte
			for i, op := range append(slices.Concat(everyRequest(lock.Shared, "other/1"), everyRequest(lock.Exclusive, "\x00other/1")), lt.Add(0, wire.NoWindow, "\x00other/1", "other/1")) {
				op.Number = uint64(2*i + 2)
				for _, it := range l.Stamp(c.Frame(op, lt.Get(op.Number+1, "own/1"))).Part(c.Short).All {
					told = fmt.Appendf(told, "%d:%d ", it.Op, it.Answer)
				}
			}
			seen[string(told)] = append(seen[string(told)], what)
		}
		if len(seen) != 1 {
			t.Errorf("frozen: %v; the answers tell these apart: %v", frozen, seen)
		}
	}
}

func TestAnExpiredSessionIsBarredForGood(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	m := limited(t, l.Fixture, cluster.Worker, l.Now+int64(time.Second), "own/")
	c, other := l.Open(1, m), l.Worker(2)
	l.Stamp(other.Frame(lt.Acquire(1, lock.Exclusive, "own/2")))
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "own/1"), lt.Acquire(2, lock.Exclusive, "own/2")))
	restartLedger(t, l)
	l.Wait(time.Second)
	_, pleads := l.Ledger.Living(c.ID)
	if _, relays := l.Ledger.Renewable(c.ID, m.Credential.Key); pleads || relays {
		t.Error("the witnesses could still extend its lease")
	}
	if l.Ledger.Open(c.ID) != 1 {
		t.Error("it waits until it sends a frame")
	}
	expectFirst(t, l, c, lt.Commit(1, "1"), wire.Expired)
	expectFirst(t, l, c, lt.Get(3, "own/3"), wire.Expired)
	if stamp := l.Ledger.Stamp(c.ID); stamp.Renewed == stamp.Frame || l.Ledger.Open(c.ID) != 1 || l.Ledger.CountWritten() > 0 {
		t.Errorf("it has the stamp %+v and %d tickets, and %d records are written", stamp, l.Ledger.Open(c.ID), l.Ledger.CountWritten())
	}
	l.Stamp(c.Frame(wire.Op{Verb: wire.Release, Number: 1}))
	l.Stamp(c.Frame())
	expectFirst(t, l, c, lt.Renew(3, limited(t, l.Fixture, cluster.Worker, 0, "own/")), wire.Denied)
	expectFirst(t, l, c, lt.Get(4, "own/3"), wire.Denied)
	expectFirst(t, l, l.Open(3, m), lt.Get(1, "own/3"), wire.Expired)
}

func TestARenewalKeepsTheLocks(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	until := func(d time.Duration, write ...string) *cluster.Member {
		return limited(t, l.Fixture, cluster.Worker, l.Now+int64(d), write...)
	}
	c, wider := l.Open(1, until(time.Second, "own/")), until(time.Hour, "new/", "own/")
	expectFirst(t, l, c, lt.Acquire(1, lock.Exclusive, "own/1"), 0)
	stripped := *wider
	stripped.Credential.Rights = cluster.Rights{}
	for _, void := range []*cluster.Member{&stripped, l.Client(cluster.Worker, 0), l.ChangeOwner().Client(cluster.Worker, 7), until(-time.Second, "own/")} {
		expectFirst(t, l, c, lt.Renew(2, void), wire.Denied)
	}
	waiter := l.Open(2, until(time.Second, "own/"))
	l.Stamp(waiter.Frame(lt.Acquire(1, lock.Shared, "own/1")))
	expectFirst(t, l, waiter, lt.Renew(2, until(time.Hour, "new/")), wire.Forbidden) // for its waiting request

	before := *c
	expectFirst(t, l, c, lt.Renew(2, wider), wire.Done)
	l.Undo()
	*c = before
	expectFirst(t, l, c, lt.Get(3, "new/1"), wire.Forbidden)

	expectFirst(t, l, c, lt.Renew(4, wider), wire.Done)
	restartLedger(t, l)
	l.Wait(time.Minute)
	expectFirst(t, l, c, lt.Commit(1, "1"), 0)
	expectFirst(t, l, c, lt.Renew(5, until(time.Hour, "new/")), wire.Done)
	expectFirst(t, l, c, lt.Get(6, "new/1"), 0)
	expectFirst(t, l, c, lt.Get(7, "own/1"), wire.Forbidden)
}

func TestOnlyAGatewayThatMayReadAllOfAWorkersRecordsGetsItsParts(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	confined, free := limited(t, l.Fixture, cluster.Worker, 0, "own/"), l.Client(cluster.Worker, 0)
	for i, c := range []struct {
		worker, gateway *cluster.Member
		carries         bool
	}{
		{confined, l.Client(cluster.Gateway, 0), true},
		{confined, limited(t, l.Fixture, cluster.Gateway, 0, "ow"), true},
		{confined, limited(t, l.Fixture, cluster.Gateway, 0, "own/1"), false},
		{confined, limited(t, l.Fixture, cluster.Gateway, l.Now, "own/"), false},
		{confined, l.Client(cluster.Reader, 0), false},
		{free, limited(t, l.Fixture, cluster.Gateway, 0, "own/"), false},
	} {
		g, w := l.Open(wire.ShortID(2*i+1), c.gateway), l.Open(wire.ShortID(2*i+2), c.worker)
		l.Stamp(g.Frame())
		w.Via = &g.ID
		var want sig.PublicKey
		if c.carries {
			want = c.gateway.Credential.Key
		}
		if got := l.Stamp(w.Frame()).Result.Parts[0].Carrier; got != want {
			t.Errorf("case %d: the part goes to %v, not %v", i, got, want)
		}
	}
}

func TestEarlierRulesSkipASessionWithLimits(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 2)
	if b := l.Stamp(l.Open(1, limited(t, l.Fixture, cluster.Worker, 0, "own/")).Frame()); len(b.Result.Parts) > 0 {
		t.Error("it has begun")
	}
}

func TestAGatewayCanForgeNoRequestOutsideItsOwnPrefixes(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 3) // later rules let it forge none
	g := l.Open(1, limited(t, l.Fixture, cluster.Gateway, 0, "own/"))
	covered, free := l.Open(2, limited(t, l.Fixture, cluster.Worker, 0, "own/")), l.Worker(3)
	l.Stamp(g.Frame())
	covered.Via, free.Via = &g.ID, &g.ID
	l.Stamp(g.Bundle(covered.Frame(), free.Frame()))
	expectFirst(t, l, covered, lt.Renew(1, limited(t, l.Fixture, cluster.Worker, 0, "other/", "own/")), wire.Busy)
	for _, c := range []*lt.Client{covered, free} {
		c.Tokens = []wire.Token{{1}, {2}}
		l.Stamp(g.Bundle(c.Unsigned(lt.Acquire(2, lock.Exclusive, "other/1"), lt.Acquire(3, lock.Exclusive, "own/1"))))
	}
	if l.Ledger.Open(covered.ID) != 1 || l.Ledger.Open(free.ID) != 0 {
		t.Errorf("its workers have %d and %d tickets", l.Ledger.Open(covered.ID), l.Ledger.Open(free.ID))
	}
}

type legsRecorder struct{ legs []feed.Leg }

func (*legsRecorder) Begin(*feed.Batch) {}

func (r *legsRecorder) Add(d *feed.Draft) {
	b := d.Fill(new(feed.Batch))
	for _, step := range b.Steps {
		r.legs = append(r.legs, step.Legs...)
	}
}

// Every reader of the feed gets a leg's digest. One who could make the same digest could test guesses at the value.
func TestTwoClientsDigestsOfOneValueDiffer(t *testing.T) {
	l, r := lt.New(t, cluster.Generate(1, 3, 1, 2)), new(legsRecorder)
	l.Ledger.RecordChanges(r)
	for short := range wire.ShortID(2) {
		legs := wire.Legs{{Pin: wire.Ref{Shard: 1}, Writes: lt.Commit(1, "100").Writes}}
		l.Stamp(l.Worker(short).Frame(lt.Acquire(1, lock.Exclusive, l.File.Probes()[0]), wire.Op{Verb: wire.Decide, Number: 1, Across: &wire.Across{Legs: legs}}))
	}
	if l.Ledger.RecordTip(); len(r.legs) != 2 || r.legs[0].Writes == r.legs[1].Writes {
		t.Errorf("the feed has %x", r.legs)
	}
}

func TestARenewalThatAnOutageHasKeptBackKeepsTheLock(t *testing.T) {
	for _, together := range []bool{false, true} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		c := l.Open(1, limited(t, l.Fixture, cluster.Worker, l.Now+int64(time.Second), "own/"))
		expectFirst(t, l, c, lt.Acquire(1, lock.Exclusive, "own/1"), 0)
		empty, renewal := c.Frame(), c.Frame(lt.Renew(2, limited(t, l.Fixture, cluster.Worker, 0, "own/")))
		if l.Wait(2 * time.Second); together {
			l.Stamp(empty, renewal)
		} else {
			if l.Stamp(empty); l.Ledger.Stamp(c.ID).Renewed != 1 {
				t.Error("an expired credential has renewed a lease")
			}
			restartLedger(t, l)
			l.Stamp(renewal)
		}
		expectFirst(t, l, c, lt.Commit(1, "1"), 0)
	}
}
