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

// narrowed has the key of limited, with "own/" alone and a higher serial.
func narrowed(t *testing.T, x *cluster.Fixture) *cluster.Member {
	return x.Limited(cluster.Worker, 7, limited(t, x, cluster.Worker, 0, "own/").Credential.Rights.WithSerial(cluster.Serial{Issued: 1, Chosen: 1}))
}

// The holder is altered: it does not release what it is told to.
func TestALockOutsideANarrowerCredentialCommitsNothingAndDoesNotLast(t *testing.T) {
	for _, shownBy := range []string{"the holder", "another session", "an operator"} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		wide := limited(t, l.Fixture, cluster.Worker, 0, "old/", "own/")
		c := l.Open(1, wide)
		l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "old/1"), lt.Acquire(2, lock.Exclusive, "own/1"), lt.Add(3, wire.NoWindow, "old/1")))
		l.Stamp(l.Open(2, narrowed(t, l.Fixture)).Frame())
		l.Undo()
		expectFirst(t, l, c, lt.Get(4, "old/2"), 0)
		switch shownBy {
		case "the holder":
			l.Stamp(c.Frame(lt.Renew(5, narrowed(t, l.Fixture))))
		case "another session":
			l.Stamp(l.Open(2, narrowed(t, l.Fixture)).Frame())
		default:
			expectFirst(t, l, l.Open(2, l.Client(cluster.Operator, 0)), lt.Narrow(1, narrowed(t, l.Fixture)), wire.Done)
		}
		if restartLedger(t, l); l.Ledger.Open(c.ID) != 2 {
			t.Fatalf("it has %d tickets, and not just its two locks", l.Ledger.Open(c.ID))
		}
		expectFirst(t, l, c, lt.Commit(1, "1"), wire.Forbidden)
		expectFirst(t, l, c, lt.Renew(6, wide), wire.Done)
		expectFirst(t, l, c, lt.Commit(1, "1"), wire.Forbidden)
		expectFirst(t, l, l.Open(3, wide), lt.Get(1, "old/2"), wire.Forbidden)
		expectFirst(t, l, c, lt.Commit(2, "1"), 0)
		for range c.Lease/time.Second + 11 {
			l.Wait(time.Second)
		}
		if l.Stamp(c.Frame()); l.Ledger.Stamp(c.ID).Renewed == c.Last.Number {
			t.Error("it can keep the lock for ever")
		}
	}
}

func TestAPinOutsideANarrowerCredentialIsBarredAtItsHome(t *testing.T) {
	l := lt.NewShard(t, cluster.Generate(1, 3, 1, 2), 1)
	c := l.Open(1, limited(t, l.Fixture, cluster.Worker, 0, "old/", "own/"))
	op := lt.Acquire(1, lock.Exclusive, "old/{"+l.File.Probes()[1]+"}")
	op.Verb, op.Across = wire.Pin, new(wire.Across)
	expectFirst(t, l, c, op, 0)
	parcels := l.Stamp(c.Frame(lt.Renew(2, narrowed(t, l.Fixture)))).Result.Parcels
	if !slices.ContainsFunc(parcels, func(p wire.Parcel) bool { return p.Facts[0].Kind == wire.IsSignersOrphan }) || l.Ledger.Open(c.ID) != 1 {
		t.Errorf("the home is sent %+v, and %d tickets are left", parcels, l.Ledger.Open(c.ID))
	}
	expectFirst(t, l, c, lt.Commit(1, "1"), wire.Orphaned)
}

func TestRules3KnowNoSerial(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 3)
	if b := l.Stamp(l.Open(1, narrowed(t, l.Fixture)).Frame()); len(b.Result.Parts) > 0 {
		t.Error("it has begun")
	}
	expectFirst(t, l, l.Open(2, limited(t, l.Fixture, cluster.Worker, 0, "own/")), lt.Renew(1, narrowed(t, l.Fixture)), wire.Nonsense)
	expectFirst(t, l, l.Open(3, l.Client(cluster.Operator, 0)), lt.Narrow(1, narrowed(t, l.Fixture)), wire.Nonsense)
}

func TestOnlyAnOperatorHandsInOnlyTheOwnersNewestCredential(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	wide, narrow := limited(t, l.Fixture, cluster.Worker, 0, "old/", "own/"), narrowed(t, l.Fixture)
	c, operator, forged := l.Open(1, wide), l.Open(2, l.Client(cluster.Operator, 0)), *narrow
	forged.Credential.Signature[0]++
	expectFirst(t, l, c, lt.Narrow(1, narrow), wire.Denied)
	expectFirst(t, l, l.Open(3, l.Client(cluster.Operator, 0)), lt.Narrow(1, &forged), wire.Denied)
	expectFirst(t, l, l.Open(4, l.Client(cluster.Operator, 0)), lt.Narrow(1, narrow), wire.Done)
	l.Undo()
	expectFirst(t, l, c, lt.Get(2, "old/1"), 0)
	expectFirst(t, l, operator, lt.Narrow(1, narrow), wire.Done)
	restartLedger(t, l)
	expectFirst(t, l, operator, lt.Narrow(2, narrow), wire.Done)
	expectFirst(t, l, c, lt.Get(3, "old/1"), wire.Forbidden)
	lifted := l.Limited(cluster.Worker, 7, cluster.Rights{}.WithSerial(cluster.Serial{Issued: 2, Chosen: 2}))
	expectFirst(t, l, l.Open(5, lifted), lt.Get(1, "any"), 0)
	restartLedger(t, l)
	expectFirst(t, l, operator, lt.Narrow(3, narrow), wire.Refused)
}
