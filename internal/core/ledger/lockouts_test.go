//go:build !race

package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has the ways in which a shard could shut out those that it should serve.

func TestNewDatedJobsRunOnceTheClocksAreMended(t *testing.T) {
	l := onceLog(t)
	l.Wait(year)
	ahead := l.Now - 1
	pay(t, l, "in the fault", dated(ahead), "applied")
	pay(t, l, "in the leap", dated(ahead-int64(year/2)), "applied")
	outlive(l)
	l.Wait(-year)
	outlive(l)
	mended := l.Now
	pay(t, l, "new", dated(mended), "applied")
	for n, then := range []func(){func() { restartLedger(t, l) }, func() { restored(l) }} {
		outlive(l)
		then()
		pay(t, l, fmt.Sprint("new ", n), dated(l.Now), "applied")
		pay(t, l, "new", dated(mended), "too old")
		pay(t, l, "in the leap", dated(ahead-int64(year/2)), "too old")
		pay(t, l, "in the fault", dated(ahead), "too old")
	}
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
		restartLedger(t, c.Log)
		if c.answer(workers[done-1], wire.Op{Verb: wire.Forget, Number: done}); !transfer() {
			break
		}
	}
	if passed > 0 || !decided(workers[refused-1], refused) {
		t.Errorf("%d later transfers take the room that comes free", passed)
	}
	// The last has a place now, and never asks again.
	if c.answer(workers[refused-1], wire.Op{Verb: wire.Forget, Number: refused}); transfer() {
		t.Error("the next in line is passed")
	}
	if c.Age(6 * time.Second); !transfer() {
		t.Error("a place is kept for a worker that has gone")
	}
}

// A job that has been called too old may have been settled by hand since.
func TestLeapingClocksPayNoJobTwiceAndTakeBackNoTooOld(t *testing.T) {
	lengthy.Test(t)
	inGaps := 0
	for seed := range uint64(10) {
		l, random := onceLog(t), rand.New(rand.NewPCG(seed, 1))
		var dates []int64
		ended := map[int]bool{}
		for range 300 {
			switch roll := random.IntN(20); roll {
			case 0, 1:
				l.Wait(time.Duration(random.IntN(1200)-600) * time.Second)
			case 2:
				outlive(l)
			case 3:
				restored(l)
			default:
				dates = append(dates, l.Now-random.Int64N(int64(2*time.Minute)))
				n := max(random.IntN(len(dates)), roll%2*(len(dates)-1))
				got := ask(l, payment(1, fmt.Sprint(n), dated(dates[n])))
				if got == "applied" && ended[n] {
					t.Fatalf("seed %d: job %d is paid after its end", seed, n)
				} else if got == "applied" && dates[n] <= l.Ledger.Horizon() {
					inGaps++
				}
				ended[n] = ended[n] || got == "applied" || got == "too old"
			}
		}
	}
	if inGaps == 0 {
		t.Error("no job has run in a gap")
	}
}
