package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// It cannot know until then whether its log revokes the key.
func TestAWitnessGivesNoClientItsLogUntilItHasReplayedIt(t *testing.T) {
	w := newWorld(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30, LogPerReply: 1 << 10})
	c, reader, n := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Reader, 0), w.Witnesses[0]
	for range 50 {
		stillCommits(t, heldBy(t, c, "a"))
	}
	n.Kill()
	n.Slow = 50 * time.Millisecond
	n.Start()
	early, late := 0, 0
	w.Drop(sim.From(n), sim.To(reader.Node), func(p *sim.Packet) bool {
		if sim.Is[*wire.Fetched](p) && n.Witness(0).Loading() {
			early++
		} else if sim.Is[*wire.Fetched](p) {
			late++
		}
		return true
	})
	if !n.Witness(0).Loading() {
		t.Fatal("it has no log left to replay")
	}
	for tries := 0; late == 0 && tries < 200; tries++ {
		reader.Send(0, n, &wire.Fetch{From: 1})
		w.Run(100 * time.Millisecond)
	}
	if n.Slow = 0; early > 0 || late == 0 {
		t.Errorf("it has given its log %d times during the replay, and %d times after it", early, late)
	}
}
