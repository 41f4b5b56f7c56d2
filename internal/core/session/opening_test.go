package session

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A home ignores the orphan of a session that has only a first frame, so that frame must have no pin.
func TestNoPinIsInAFirstFrame(t *testing.T) {
	for _, badDelivery := range []bool{false, true} {
		s := New(void{}, Config{Member: cluster.Generate(1, 3, 1, 2).Client(cluster.Worker, 0), Shard: 1, ID: 1, Lease: 5 * time.Second})
		pin := lt.Acquire(0, lock.Exclusive, "a")
		pin.Verb, pin.Across = wire.Pin, &wire.Across{}
		s.Submit(&Request{Op: OpOf(pin), Watcher: deaf{}})
		s.Step()
		if told(s, 0); badDelivery {
			s.Receive(core.Coordinator(0), &wire.Delivery{})
		}
		if s.Step(); len(s.frames[0].Ops) > 0 {
			t.Errorf("the first frame has the pin (after a bad delivery: %v)", badDelivery)
		}
	}
}
