package lockledger_test

import (
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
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
	if got := patient.Session(b.Client, 1); got != listed || got == b.Session() {
		t.Errorf("with locks in both shards, the second's session is %s, want %s; the first's is %s", got, listed, b.Session())
	}
}
