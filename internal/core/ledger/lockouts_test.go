//go:build !race

package ledger_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has the ways in which a shard can still shut out those that it should serve.

func TestNewDatedJobsRunOnceTheClocksAreMended(t *testing.T) {
	l := onceLog(t)
	l.Wait(year)
	pay(t, l, "in the fault", dated(l.Now), "applied")
	outlive(l)
	l.Wait(-year)
	outlive(l)
	knownbug.Shows(t, "dated-jobs-refused-for-long", ask(l, payment(1, "new", dated(l.Now))) == "too old", "a job of this moment is too old")
}

func TestAnInventedSuccessorRevokesNoLastCoordinator(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	l, last := lt.New(t, x), x.File.Coordinators[0].Key
	c, order := l.Open(1, l.Client(cluster.Operator, 0)), x.File.Revoke(x.Owner, last)
	bare, later := wire.RevokeOp(0, x.File, order), *x.File
	bare.Successors, later.Coordinators = []sig.PublicKey{{1}}, []cluster.Node{x.File.Coordinators[0], {Key: sig.PublicKey{1}}}
	if l.Stamp(c.Frame(bare, wire.RevokeOp(0, &later, order))); l.Ledger.Revoked(last) {
		t.Fatal("the only coordinator is revoked")
	}
	later.Sign(x.Owner)
	if l.Stamp(c.Frame(wire.RevokeOp(0, &later, order))); !l.Ledger.Revoked(last) {
		t.Error("a successor from a later version of the file does not count")
	}
}

func TestEvictingAPlantedSessionBarsNoSoundClient(t *testing.T) {
	c := &crowd{Log: lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 2)}
	sound, planted := c.Worker(1), &party{Client: c.Worker(2)}
	planted.Signer, planted.Uncosigned = sound.Signer, true // so only the signer's public half is used
	if len(c.Stamp(planted.Frame()).Result.Frames) != 1 {
		t.Fatal("no session is planted")
	}
	c.Rules = wire.Rules
	if got := c.answer(c.Open(3, c.Client(cluster.Operator, 0)), wire.Op{Verb: wire.EvictClient, Client: new(c.Ledger.Client(planted.ID))}); got != wire.Done {
		t.Fatal("the eviction is answered with", got)
	}
	sound.Uncosigned = false
	if h, _ := c.Ledger.Holder(planted.ID); !h.Barred {
		t.Error("the planted session is not barred")
	}
	if got := c.answer(sound, lt.Acquire(1, lock.Exclusive, "a")); got != 0 {
		t.Error("the client whose signer was named gets the answer", got)
	}
}

func TestARefusedTransferGetsRoomBeforeLaterOnes(t *testing.T) {
	c := &crowd{Log: lt.New(t, cluster.Generate(1, 3, 1, 16))}
	c.Allow(0, smallNode)
	names, op := namesIn(c.Log, "", 400), uint64(0)
	decided := func(worker *lt.Client, op uint64) bool {
		return c.answer(worker, decision(op, 1, wire.MaxRequest)) == 0
	}
	var workers []*lt.Client // by the number of their one request, less one
	transfer := func() bool {
		workers, op = append(workers, c.client()), op+1
		c.answer(workers[op-1], lt.Acquire(op, lock.Exclusive, names[op]))
		return decided(workers[op-1], op)
	}
	for transfer() {
	}
	const rounds = 10
	refused, passed := op, 0
	for done := op - 1; passed < rounds && !decided(workers[refused-1], refused); done, passed = op, passed+1 {
		if c.answer(workers[done-1], wire.Op{Verb: wire.Forget, Number: done}); !transfer() {
			break
		}
	}
	knownbug.Shows(t, "large-transfer-starves", passed == rounds, "later transfers take all the room that comes free")
}
