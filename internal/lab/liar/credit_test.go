package liar_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader acts as if it lacked a long commit, whose credit the client's next write needs. A commit alone holds no batch.
func TestHoldingALongCommitLetsNoReadPassTheNextWrite(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{5 * ms, 400 * ms} { // before and after the commit is relayed as overdue
		w := newWorld(t, sim.Config{})
		victim, reader, leader := w.client(0), w.client(0), w.Leader(0)
		w.need("a first read", reader.Get("a").AwaitEnd(time.Second))
		call := w.hold(victim, sim.Exclusive("long"))
		w.Run(50 * ms)
		held := w.Hold(sim.To(leader), func(p *sim.Packet) bool { return p.From == victim.Node || sim.Is[*wire.Offers](p) })
		call.Commit(strings.Repeat("x", 8000))
		w.Run(later)
		write := putOf(victim, "a", 1000)
		w.Run(20 * ms)
		if reader.Get("a").AwaitEnd(300 * ms) {
			t.Errorf("a read is answered ahead of a write that was made %v after the commit", later)
		}
		held.Release()
		w.need("the write", write.AwaitEnd(2*time.Second))
	}
}

// The witnesses never see the wait, so only the worker can record it. A request for a lock takes credit too, after long commits.
func TestAReadThatPassesAWriteWhichWaitsForCreditLeavesARecord(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ locks, queues bool }{"an Apply": {}, "a lock": {locks: true}, "a lock that queues": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			victim, reader := w.client(0), w.client(0)
			commit := w.hold(victim, sim.Exclusive("long"))
			commit.Commit(strings.Repeat("x", 8000))
			w.need("first calls", commit.AwaitEnd(time.Second) && reader.Get("a").AwaitEnd(time.Second))
			w.delay(200*ms, sim.To(w.Leader(0)), func(p *sim.Packet) bool { return p.From == victim.Node || sim.Is[*wire.Offers](p) })
			for i := range 20 {
				putOf(victim, fmt.Sprint(i), 4000)
			}
			var write *sim.Call
			if c.locks {
				write = victim.Acquire(sim.Exclusive("last"))
			} else {
				write = putOf(victim, "last", 4000)
			}
			w.Run(2 * time.Second)
			read := w.hold(reader, sim.Shared("last"))
			if write.Granted || write.Ended {
				t.Fatal("the read has not passed the write")
			}
			if !c.queues {
				read.Release()
			}
			w.need("the write's ticket", w.Until(10*time.Second, func() bool {
				return write.Ended || len(write.Request.Records) > 0 && write.Request.Records[0].Ticket != 0
			}))
			w.Run(2 * time.Second)
			if lead, count := w.overtakings(!c.queues); count != 1 || lead < 1990*ms {
				t.Errorf("%d overtakings, by up to %v", count, lead)
			}
		})
	}
}
