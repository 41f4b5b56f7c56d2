// Package order puts evictions and revocations into the log of every shard.
package order

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// Submit returns each shard's certified answer to op, which is safe to repeat.
func Submit(ctx context.Context, member *cluster.Member, op wire.Op) []error {
	return submit(ctx, member, func(int) wire.Op { return op })
}

// Evict is Submit for the eviction of one session in each shard.
func Evict(ctx context.Context, member *cluster.Member, sessions []wire.SessionID) []error {
	return submit(ctx, member, func(shard int) wire.Op { return wire.Op{Verb: wire.Evict, Session: sessions[shard]} })
}

func submit(ctx context.Context, member *cluster.Member, op func(shard int) wire.Op) []error {
	sh := shell.New(member, nil)
	defer sh.Close()
	answers, id := make([]error, len(member.File.Shards)), wire.ShortID(rand.Uint64())
	var waiting sync.WaitGroup
	for n := range answers {
		ended := make(watcher, 1)
		var s *session.Session
		sh.Run(uint16(n), func(env core.Env) core.Core {
			s = session.New(env, session.Config{Member: member, Shard: uint16(n), ID: id, Lease: wire.MinLease})
			return s
		}).Do(func() { s.Submit(&session.Request{Op: session.OpOf(op(n)), Watcher: ended}) })
		waiting.Go(func() {
			ctx, stop := inspect.WhileServing(ctx, member, n, func() bool { return false }) // an order waits in no queue
			defer stop()
			select {
			case answers[n] = <-ended:
			case <-ctx.Done():
				answers[n] = context.Cause(ctx)
			}
		})
	}
	waiting.Wait()
	return answers
}

// Unknown reports whether an answer to an eviction says that the shard has no such session.
func Unknown(answer error) bool { return errors.Is(answer, session.ErrNoSession) }

type watcher chan error

func (watcher) Granted()          {}
func (watcher) Lost()             {}
func (w watcher) Ended(err error) { w <- err }
