package session

import (
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Its signer signs a first frame too, so a pin need not wait for a second.
func TestAPinGoesInACosignedFirstFrame(t *testing.T) {
	s := New(void{}, Config{Member: cluster.Generate(1, 3, 1, 2).Client(cluster.Worker, 0), Shard: 1, ID: 1, Lease: 5 * time.Second})
	pin := lt.Acquire(0, lock.Exclusive, "a")
	pin.Verb, pin.Across = wire.Pin, &wire.Across{}
	s.Submit(&Request{Op: OpOf(pin), Watcher: deaf{}})
	s.Step()
	told(s, 0)
	if s.Step(); len(s.frames[0].Ops) == 0 || s.frames[0].Cosignature == nil {
		t.Error("the first frame lacks the pin or the cosignature")
	}
}
