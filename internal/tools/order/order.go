// Package order puts evictions, revocations and freezes into the log of every shard.
package order

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// ErrNoRoom means that a shard has ended a client's sessions, but cannot keep it from starting others.
var ErrNoRoom = fmt.Errorf("a shard remembers %d evicted clients and has no room for another. "+
	"Revoking a key bars all its clients, and frees their room", ledger.MaxEvicted)

// ErrNoSuccessor means that a shard has refused a revocation, since those who could have led it afterwards are revoked.
var ErrNoSuccessor = errors.New("the coordinators that could have taken over have been revoked meanwhile; start or enrol another first")

// Evict bars a client in every shard, and returns each shard's certified answer. It is safe to repeat.
func Evict(ctx context.Context, member *cluster.Member, client wire.Identity) []error {
	answers := submit(ctx, member, 0, slices.Repeat([]wire.Op{{Verb: wire.EvictClient, Client: &client}}, len(member.File.Shards)))
	for n, answer := range answers {
		if errors.Is(answer, session.ErrFull) {
			answers[n] = ErrNoRoom
		}
	}
	return answers
}

// Revoke hands an order to every shard, and returns nil once all have certified it. It is safe to repeat.
func Revoke(ctx context.Context, member *cluster.Member, order cluster.Revocation) error {
	ops := slices.Repeat([]wire.Op{wire.RevokeOp(0, member.File, order)}, len(member.File.Shards))
	coordinator := inspect.CoordinatorWith(ctx, member, order.Key)
	if coordinator != "" {
		successors, err := inspect.Successors(ctx, member, coordinator)
		if err != nil {
			return err
		}
		for n := range ops {
			ops[n].Successors = successors[n]
		}
	}
	return revokeIn(ops, coordinator != "", func(first int, ops []wire.Op) []error { return submit(ctx, member, first, ops) })
}

// revokeIn submits a revocation to each shard. A coordinator's goes to shard 0 first, and no further unless that takes it.
// Every shard refuses an order that would leave it no coordinator, but of two at once each shard could refuse
// a different one, and neither could be finished. A client's must reach the other shards even if shard 0 is down.
func revokeIn(ops []wire.Op, ofCoordinator bool, submit func(first int, ops []wire.Op) []error) (err error) {
	first := 0
	if ofCoordinator {
		first, err = 1, submit(0, ops[:1])[0]
	}
	if err == nil {
		err = cmp.Or(submit(first, ops[first:])...)
	}
	if errors.Is(err, session.ErrCondition) {
		err = ErrNoSuccessor
	}
	if err != nil {
		return fmt.Errorf("the order is not in force in every shard, and is safe to repeat: %w", err)
	}
	return nil
}

// A freeze asks again this often whether the last holder has gone.
const repeatAfter = 100 * time.Millisecond

// submit sends one operation to each shard from the first on, and returns their answers.
// It repeats one that is answered busy, as a freeze is until it is complete.
func submit(ctx context.Context, member *cluster.Member, first int, ops []wire.Op) []error {
	sh := shell.New(member, nil)
	defer sh.Close()
	answers, id := make([]error, len(ops)), wire.ShortID(rand.Uint64())
	var waiting sync.WaitGroup
	var failed atomic.Bool
	for i, op := range ops {
		shard, ended := first+i, make(watcher, 1)
		var s *session.Session
		loop := sh.Run(uint16(shard), func(env core.Env) core.Core {
			s = session.New(env, session.Config{Member: member, Shard: uint16(shard), ID: id, Lease: wire.MinLease})
			return s
		})
		send := func() { loop.Do(func() { s.Submit(&session.Request{Op: session.OpOf(op), Watcher: ended}) }) }
		waiting.Go(func() {
			ctx, stop := inspect.WhileServing(ctx, member, shard, func() bool { return false }) // an order waits in no queue
			defer stop()
			for send(); ; time.AfterFunc(repeatAfter, send) {
				select {
				case answers[i] = <-ended:
				case <-ctx.Done():
					answers[i] = context.Cause(ctx)
				}
				if errors.Is(answers[i], session.ErrDenied) {
					answers[i] = cmp.Or(wrongOwner(member, shard, &op), answers[i])
				}
				if !errors.Is(answers[i], session.ErrBusy) {
					failed.CompareAndSwap(false, answers[i] != nil)
					return
				}
				if op.Verb == wire.Freeze && failed.Load() { // it may be waiting for that shard, whose error says more
					answers[i] = nil
					return
				}
			}
		})
	}
	waiting.Wait()
	return answers
}

type watcher chan error

func (watcher) Granted()          {}
func (watcher) Lost()             {}
func (w watcher) Ended(err error) { w <- err }
