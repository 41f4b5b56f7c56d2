package lockledger_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// Many callers share each delivery, wait behind one another, and have their tries in the second shard given back.
func TestATrailProvesItsOwnCallAndNoOther(t *testing.T) {
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	files := slices.Repeat([]*cluster.File{b.cluster.File}, 2)
	trust := &verify.Trust{Then: files, Now: files}
	transfer := func(n int) error {
		names := []string{b.on(0, fmt.Sprint("a", n%5)), b.on(n/2, fmt.Sprint("b", n%3))}
		call := verify.Call{Op: wire.Op{Verb: wire.Acquire}}
		rand.Read(call.Nonce[:])
		for _, name := range names {
			call.Claims = append(call.Claims, wire.Claim{Mode: lock.Exclusive, Name: []byte(name)})
		}
		other, trail := call, session.NewTrail(call.Nonce)
		g, err := b.Acquire(echoed.With(b.ctx, trail), lockledger.Exclusive(names[0]), lockledger.Exclusive(names[1]))
		if err != nil {
			return err
		}
		defer func() { _ = g.Release(b.ctx) }()
		proof := trail.AppendNew(nil)
		if answer, err := call.Check(trust, proof); answer != wire.Done || call.Tickets[1].Grant.Ticket != g.Token(names[1]) {
			return fmt.Errorf("the grant's proof shows %d (%w)", answer, err)
		}
		other.Nonce[0]++
		if _, err := other.Check(trust, proof); !errors.Is(err, verify.ErrNotThisCall) {
			return fmt.Errorf("for another nonce it gives %w", err)
		}
		g.Set(names[1], []byte("paid"))
		rand.Read(trail.CommitNonce[:])
		if err := g.Commit(b.ctx); err != nil {
			return err
		}
		if answer, err := call.CheckCommit(trust, trail.AppendNew(nil), trail.CommitNonce, []wire.Write{{Claim: 1, Value: []byte("paid")}}); answer != wire.Done {
			return fmt.Errorf("the commit's proof shows %d (%w)", answer, err)
		}
		return nil
	}
	var callers sync.WaitGroup
	for n := range 60 {
		callers.Go(func() {
			if err := transfer(n); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}
