package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type onGrant func()

func (f onGrant) Granted()  { f() }
func (onGrant) Lost()       {}
func (onGrant) Ended(error) {}

// holdAs locks a name in a new session with the given short id, and returns its whole id.
func holdAs(t *testing.T, cl *cluster, short wire.ShortID, name string) string {
	t.Helper()
	member, err := profiles.LoadMember(cl.profile())
	must(t, err)
	sh, granted, shard := shell.New(member, nil), make(chan wire.SessionID, 1), member.File.ShardOf([]byte(name))
	t.Cleanup(func() { sh.Close() })
	var s *session.Session
	op := wire.Op{Verb: wire.Acquire, Claims: []wire.Claim{{Mode: lock.Exclusive, Name: []byte(name)}}}
	sh.Run(shard, func(env core.Env) core.Core {
		s = session.New(env, session.Config{Member: member, Shard: shard, ID: short, Lease: 3 * time.Second})
		return s
	}).Do(func() {
		s.Submit(&session.Request{Op: session.OpOf(op), Watcher: onGrant(func() { granted <- s.Current() })})
	})
	id := <-granted
	return fmt.Sprintf("%x", id[:])
}

func (c *cluster) evict(ctx context.Context, t *testing.T, id string) (stderr string, status int) {
	t.Helper()
	_, stderr, status = command(ctx, t, "evict", "--profile", filepath.Join(c.dir, "operator"), id)
	return stderr, status
}

func TestEvictRefusesAShortIDThatFitsTwoSessionsAndTakesTheWholeID(t *testing.T) {
	lengthy.Test(t)
	ctx, cl, short := begin(t), common(t), wire.ShortID(rand.Uint64())
	stuck, sound := fresh(), fresh()
	stuckID, soundID := holdAs(t, cl, short, stuck), holdAs(t, cl, short, sound)

	if stderr, status := cl.evict(ctx, t, short.String()); status != 1 || !strings.Contains(stderr, stuckID) || !strings.Contains(stderr, soundID) {
		t.Fatalf("the short id gives status %d and %q, want a refusal with both whole ids", status, stderr)
	}
	if stderr, status := cl.evict(ctx, t, stuckID); status != 0 {
		t.Fatalf("the whole id gives status %d and %q", status, stderr)
	}
	c := open(ctx, t, cl.profile())
	must(t, put(ctx, c, stuck, "passed on"))
	// Had either command evicted the other session, its lease would be over by now too.
	time.Sleep(time.Second)
	_, err := c.TryAcquire(ctx, lockledger.Exclusive(sound))
	wantError(t, err, lockledger.ErrBusy)
}

// outcome hears nil for a grant, or else why there is none.
type outcome chan error

func (o outcome) Granted()        { o <- nil }
func (outcome) Lost()             {}
func (o outcome) Ended(err error) { o <- err }

// holder is a session that holds a lock.
type holder struct {
	id wire.SessionID
	// acquire asks for one more in its shard.
	acquire func() error
	// freeze keeps it from sending until the test ends.
	freeze func()
}

// started keeps the short ids of holders apart.
var started atomic.Uint64

// startSigned starts a session as a client does whenever it takes a new short id in a shard.
func startSigned(ctx context.Context, t *testing.T, cl *cluster, profile string, shard uint16, signer *sig.PrivateKey) holder {
	t.Helper()
	member, err := profiles.LoadMember(filepath.Join(cl.dir, profile))
	must(t, err)
	sh := shell.New(member, nil)
	t.Cleanup(func() { sh.Close() })
	var s *session.Session
	loop := sh.Run(shard, func(env core.Env) core.Core {
		s = session.New(env, session.Config{Member: member, Shard: shard, ID: wire.ShortID(started.Add(1) << 40), Lease: wire.MaxLease, Signer: signer})
		return s
	})
	linked := make(chan struct{}) // or a second frame would follow the first at once
	loop.Do(func() { s.Connect(func() { close(linked) }) })
	select {
	case <-linked:
	case <-ctx.Done():
		t.Fatal("no leader answers")
	}
	acquire := func() error {
		heard, claim := make(outcome, 2), wire.Claim{Mode: lock.Exclusive, Name: []byte(onShard(t, cl, fresh(), shard))}
		loop.Do(func() {
			s.Submit(&session.Request{Op: session.OpOf(wire.Op{Verb: wire.Acquire, Claims: []wire.Claim{claim}}), Watcher: heard})
		})
		select {
		case err := <-heard:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	must(t, acquire())
	id := make(chan wire.SessionID, 1)
	loop.Do(func() { id <- s.Current() })
	return holder{<-id, acquire, func() { loop.Do(func() { <-t.Context().Done() }) }}
}

func TestEvictEndsTheSessionsThatAClientHasUnderOtherShortIDs(t *testing.T) {
	lengthy.Test(t)
	ctx, cl := begin(t), ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2")
	evict := func(id string) {
		t.Helper()
		if stderr, status := cl.evict(ctx, t, id); status != 0 {
			t.Fatalf("%s gives status %d and %q", id, status, stderr)
		}
	}
	for _, whole := range []bool{false, true} {
		signer := sig.GenerateKey()
		spared := []holder{startSigned(ctx, t, cl, "operator", 1, signer), startSigned(ctx, t, cl, "worker", 1, sig.GenerateKey())}
		var own []holder
		for _, shard := range []uint16{1, 1, 0, 0} {
			own = append(own, startSigned(ctx, t, cl, "worker", shard, signer))
		}
		if named := own[3].id; whole {
			evict(fmt.Sprintf("%x", named[:]))
		} else {
			evict(named.Short().String())
		}
		for i, h := range own {
			if err := h.acquire(); !errors.Is(err, lockledger.ErrDenied) {
				t.Errorf("by a whole id: %t: the client's session %d gets %v", whole, i, err)
			}
		}
		for _, h := range spared {
			must(t, h.acquire())
		}
	}

	t.Run("by the id that a failure prints", func(t *testing.T) {
		worker, err := profiles.LoadMember(cl.profile())
		must(t, err)
		signer := sig.GenerateKey()
		h := startSigned(ctx, t, cl, "worker", 1, signer)
		evict(wire.Identity{Key: worker.Key.Public(), Signer: signer.Public()}.String())
		wantError(t, h.acquire(), lockledger.ErrDenied)
	})

	t.Run("with only a first frame", func(t *testing.T) {
		signer := sig.GenerateKey()
		rested, named := startSigned(ctx, t, cl, "worker", 1, signer), startSigned(ctx, t, cl, "worker", 0, signer)
		named.freeze()
		evict(named.id.Short().String())
		wantError(t, rested.acquire(), lockledger.ErrDenied)
	})
}
