package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The operator reaches only the first shard, a worker dies in the middle of its commit, and the power fails everywhere.
func TestASealCompletesByItselfThroughFaults(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	worker, operator, names := w.AddClient(cluster.Worker, time.Second), w.AddClient(cluster.Operator, 0), w.File.Probes()
	transfer := worker.Acquire(sim.Exclusive(min(names[0], names[1])), sim.Exclusive(max(names[0], names[1])))
	if !transfer.AwaitGrant(soon) {
		t.Fatal("no grant")
	}
	seal := func(shard uint16) error {
		call := operator.Submit(shard, wire.Op{Verb: wire.Freeze, Freeze: new(w.File.Freeze(w.Owner, cluster.Sealed, 1))})
		if call.AwaitEnd(soon); !call.Ended {
			t.Fatal("no answer")
		}
		return call.Err
	}
	lost := w.Drop(func(p *sim.Packet) bool { return p.Abroad || p.From == worker.Node && p.Shard == 1 })
	if err := seal(0); !errors.Is(err, session.ErrBusy) {
		t.Fatalf("with a lock held, the seal gives %v", err)
	}
	transfer.Commit("1", "1")
	w.Run(100 * time.Millisecond)
	worker.Kill()
	for _, n := range w.Servers() {
		n.Reboot()
	}
	lost.Remove()
	w.Run(10 * time.Second)
	for shard := range uint16(2) {
		if err := seal(shard); err != nil {
			t.Errorf("shard %d: %v", shard, err)
		}
		l := w.Idle(w.Witnesses[0].Witness(shard).Replica)
		if r, _ := l.Record([]byte(names[shard])); l.State() != cluster.Sealed || string(r.Value) != "1" {
			t.Errorf("shard %d is %v, and has %q", shard, l.State(), r.Value)
		}
	}
}
