package liar_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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
	var last *sim.Call
	for i := range 200 {
		long := others[i%len(others)].Acquire(sim.Exclusive(fmt.Sprint("long/", i)))
		long.Changed = func() {
			if long.Valid() {
				long.Changed = nil
				long.Commit(strings.Repeat("x", 2000))
			}
		}
		if name := fmt.Sprint("contended/", i); i%5 == 0 {
			last = writer.Acquire(sim.Exclusive(name)) // never released, so the read is granted only if it goes first
			w.After(30*ms, func() { reads = append(reads, reader.Acquire(sim.Shared(name))) })
		}
		w.Run(20 * ms)
	}
	w.Run(2 * time.Second)
	made := len(reads)
	passed := len(slices.DeleteFunc(reads, func(read *sim.Call) bool { return !read.Granted }))
	t.Logf("%d of %d reads passed a write that was made 30 ms before them", passed, made)
	w.need("a cheat that works", passed > made/4)
	w.need("the last receipt", w.within(time.Minute, func() bool { return last.Request.Records[0].Ticket != 0 }))
	w.need("a record of each", w.within(2*time.Second, func() bool {
		lead, count := w.overtakings(true)
		return count >= passed && lead >= 29*ms
	}))
}
