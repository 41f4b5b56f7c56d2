package liar_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

// A leader can read its links as slowly as it likes. Here the gateway sends more than that, and the direct reader much less.
func TestALeaderThatReadsAGatewaySlowlyLeavesARecordOfTheOvertaking(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	reader := w.client(0)
	w.hold(reader, sim.Shared("cold"))
	w.gateways(1)
	writer, others := w.client(0), []*sim.Client{w.client(0), w.client(0), w.client(0), w.client(0)}
	w.hold(writer, sim.Shared("cold"))
	w.Leader(0).Bandwidth = 70_000

	var reads []*sim.Call
	for i := range 200 {
		long := others[i%len(others)].Acquire(sim.Exclusive(fmt.Sprint("long/", i)))
		long.Changed = func() {
			if long.Valid() {
				long.Changed = nil
				long.Commit(strings.Repeat("x", 2000))
			}
		}
		if name := fmt.Sprint("contended/", i); i%5 == 0 {
			writer.Acquire(sim.Exclusive(name)) // never released, so the read is granted only if it goes first
			w.After(30*ms, func() { reads = append(reads, reader.Acquire(sim.Shared(name))) })
		}
		w.Run(20 * ms)
	}
	recorded := w.within(2*time.Second, func() bool {
		return slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool { return len(w.held(n)) > 0 })
	})
	made := len(reads)
	passed := len(slices.DeleteFunc(reads, func(read *sim.Call) bool { return !read.Granted }))
	t.Logf("%d of %d reads passed a write that was made 30 ms before them", passed, made)
	knownbug.Shows(t, "slow-reading-hides-overtaking", passed > made/4 && !recorded, "over a quarter of the writes are overtaken, and no witness has any evidence")
}
