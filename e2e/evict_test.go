package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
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

func TestEvictByAWholeIDEndsTheClientInEveryShardOrSaysThatItCannot(t *testing.T) {
	ctx, cl := begin(t), ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2")
	const single, copied = 1, 2
	stuck, sound := onShard(t, cl, "stuck", 1), onShard(t, cl, "sound", 1)
	holdAs(t, cl, single, stuck)
	soundID := holdAs(t, cl, copied, sound)
	holdAs(t, cl, copied, onShard(t, cl, "a", 0))

	if stderr, status := cl.evict(ctx, t, holdAs(t, cl, copied, onShard(t, cl, "b", 0))); status != 1 || !strings.Contains(stderr, soundID) {
		t.Errorf("one of two sessions in a shard gives status %d and %q, want a failure that names the other shard's", status, stderr)
	}
	if stderr, status := cl.evict(ctx, t, holdAs(t, cl, single, onShard(t, cl, "c", 0))); status != 0 {
		t.Fatalf("the whole id gives status %d and %q", status, stderr)
	}
	c := open(ctx, t, cl.profile())
	must(t, put(ctx, c, stuck, "passed on"))
	time.Sleep(time.Second)
	_, err := c.TryAcquire(ctx, lockledger.Exclusive(sound))
	wantError(t, err, lockledger.ErrBusy)
}
