package lockledger_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
	"github.com/lockledger/lockledger/internal/tools/order"
)

func TestSessionIsThatOfTheShardWithTheLocks(t *testing.T) {
	b := newBank(t, local.Options{Shards: 2})
	for !b.RenameFirstShard() {
		b.Client = b.open()
	}
	name := b.on(1, "job")
	b.hold(lockledger.Exclusive(name))
	member, err := profiles.LoadMember(b.cluster.Profile())
	b.check(err)
	var listed string
	for listed == "" {
		locks, err := inspect.Lock(b.ctx, member, name)
		if b.check(err); len(locks.Records) > 0 && len(locks.Records[0].Tickets) > 0 {
			listed = locks.Records[0].Tickets[0].Session
		}
	}
	if got := b.Session(); got != listed {
		t.Errorf("its lock is listed under %s, but it says %s", listed, got)
	}
	b.hold(lockledger.Exclusive(b.on(0, "job")))
	if got := b.Shard(1).Session(); got != listed || got == b.Session() {
		t.Errorf("with locks in both shards, the second's session is %s, want %s; the first's is %s", got, listed, b.Session())
	}
}

// evict evicts the client by its session in one shard.
func (b *bank) evict(shard int) {
	operator, err := profiles.LoadMember(filepath.Join(filepath.Dir(b.cluster.Profile()), "operator"))
	b.check(err)
	client, err := inspect.ClientOf(b.ctx, operator, b.Shard(shard).Session())
	b.check(err)
	b.check(errors.Join(order.Evict(b.ctx, operator, *client)...))
}

func TestAnEvictedHolderIsDeniedInEveryShard(t *testing.T) {
	lengthy.Test(t)
	b := newBank(t, local.Options{Shards: 2})
	stuck := b.hold(lockledger.Exclusive(b.on(1, "stuck")))
	b.evict(1)
	select {
	case <-stuck.Lost():
	case <-time.After(time.Minute):
		t.Fatal("the grant is not lost")
	}
	other := b.on(0, "acct")
	if _, err := b.Acquire(b.ctx, lockledger.Exclusive(other)); !errors.Is(err, lockledger.ErrDenied) {
		t.Errorf("Acquire in the other shard gives %v", err)
	}
	if _, err := b.Apply(b.ctx, lockledger.Once("job"), lockledger.Add(other, 1)); !errors.Is(err, lockledger.ErrDenied) {
		t.Errorf("Apply in the other shard gives %v", err)
	}
}

func TestAnEvictedClientThatHasNotHeardOfItIsDeniedInEveryShard(t *testing.T) {
	b := newBank(t, local.Options{Shards: 2})
	_, err := b.Get(b.ctx, b.on(1, "seen"))
	b.check(err)
	b.evict(1)
	if _, err = b.Apply(b.ctx, lockledger.Add(b.on(0, "acct"), 1)); !errors.Is(err, lockledger.ErrDenied) {
		t.Errorf("Apply in a shard where it had no session gives %v", err)
	}
}
