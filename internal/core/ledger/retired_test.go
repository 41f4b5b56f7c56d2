package ledger_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// Only a session's first frame shows its certificate, and a leader or a gateway can bring the rest without a link.
func TestRetiringAnOwnersKeyBarsTheSessionsThatItEnrolled(t *testing.T) {
	log := jobLog(t)
	old := log.Worker(1)
	log.Stamp(old.Frame(ledgertest.Add(1, 1, "a")))
	log.HandOver(log.ChangeOwner())
	fresh := log.Open(2, log.Client(cluster.Worker, 2))
	log.Stamp(fresh.Frame(ledgertest.Acquire(1, lock.Exclusive, "b")))
	log.Stamp(old.Frame(ledgertest.Add(2, 1, "a"), ledgertest.Acquire(3, lock.Exclusive, "b")))
	wantValue(t, log.Ledger, "a", "2")

	log.HandOver(log.Change(func(f *cluster.File) { f.Issuers = nil }))
	log.Stamp(old.Frame(ledgertest.Add(4, 1, "a")))
	wantValue(t, log.Ledger, "a", "2")
	log.Stamp(fresh.Frame(ledgertest.Release(1), ledgertest.Add(2, 1, "b")))
	wantValue(t, log.Ledger, "b", "1") // so the barred waiter has left the queue
}
