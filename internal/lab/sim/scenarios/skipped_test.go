package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestAClientStartsWithAFileThatAShardSkips(t *testing.T) {
	w, earlier := written(t, sim.Config{Shards: 2})
	skipped := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	w.Drop(sim.To(w.Server(cluster.Witness, 3)), func(p *sim.Packet) bool { return p.Shard == 1 })
	if w.Run(time.Second); w.FileOf(0) != skipped.File || w.FileOf(1) == skipped.File {
		t.Fatal("the shards should have different files")
	}
	c := w.AddClient(cluster.Worker, 0)
	c.Kill()
	c.Member = skipped.Client(cluster.Worker, 1)
	c = c.Another()
	last := begin(t, w, skipped.ChangeWitnesses(0, 1, 4))
	takesEffect(t, w, last)
	name := w.File.Probes()[1]
	commit(t, hold(t, earlier, name), "served")
	c.Acquire(sim.Exclusive(name))
	w.Run(10 * time.Second)
	knownbug.Shows(t, "skipped-file-strands-client", c.Session(1).File().Set() != last.File.Set(), "a client never learns the file of a shard that has skipped its own")
}
