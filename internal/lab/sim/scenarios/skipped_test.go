package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// givenASkippedFile returns a client that has started with a file which only the first shard ever took.
func givenASkippedFile(t *testing.T, w *sim.World) *sim.Client {
	t.Helper()
	skipped := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	halfDone(t, w, skipped, func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Readiness)
		return ok && m.Order.Version == skipped.File.Version && slices.Contains(w.Coordinators, p.From)
	})
	if w.Run(time.Second); w.FileOf(0) != skipped.File || w.FileOf(1) == skipped.File {
		t.Fatal("the shards should have different files")
	}
	c := w.AddClient(cluster.Worker, 0)
	c.Kill()
	c.Member = skipped.Client(cluster.Worker, 1)
	c = c.Another()
	takesEffect(t, w, begin(t, w, skipped.ChangeWitnesses(0, 1, 4)))
	return c
}

func TestAClientStartsWithAFileThatAShardSkips(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2})
	commit(t, hold(t, givenASkippedFile(t, w), w.File.Probes()[1]), "served")
}

// A gateway could have the keys of the witnesses that were removed, so its word alone moves no client.
func TestAGatewayTakesAClientPastASkippedFileOnlyAfterTheFirstShard(t *testing.T) {
	for name, restarts := range map[string]bool{"it has seen the change": false, "it has restarted since": true} {
		t.Run(name, func(t *testing.T) {
			w, _ := written(t, sim.Config{Shards: 2})
			g := w.AddGateway()
			c := givenASkippedFile(t, w)
			if w.Run(time.Second); restarts {
				g.Restart()
			}
			w.Drop(sim.From(w.Servers()...), sim.To(c.Node))
			given, call := c.Session(1).File(), c.Acquire(sim.Exclusive(w.File.Probes()[1]))
			if w.Run(3 * time.Second); c.Session(1).File() != given {
				t.Fatal("it has taken the gateway's word")
			}
			stillCommits(t, heldBy(t, c, w.File.Probes()[0]))
			if !call.AwaitGrant(10 * time.Second) {
				t.Fatalf("it is not served: %v", call.Err)
			}
		})
	}
}
