package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The commit waits for credit behind others. Meanwhile the next leader has no room for its request.
func TestALongEarlyCommitWhoseRequestIsThenRefusedStopsNoWrite(t *testing.T) {
	const plenty, others = 1 << 28, 4
	w := newWorld(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: plenty, Tickets: others + 2, Bytes: plenty, Unread: plenty, Silence: time.Hour}
	}
	c, long := updater(t, w), strings.Repeat("x", 32<<10)
	rival := c.Another()
	expectValue(t, rival, "unused", "")
	var held []*sim.Call
	for i := range others {
		held = append(held, hold(t, c, strings.Repeat("b", i+1)))
	}

	leader := w.Leader(0)
	w.Drop(sim.From(leader), sim.IsBatch)
	muted := w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.To != leader })
	u := c.Update(func([]session.Record) []wire.Write { return []wire.Write{{Value: []byte(long)}} }, sim.Exclusive("a"))
	u.Takes = 10 * time.Millisecond
	w.Run(5 * time.Millisecond)
	for _, call := range held {
		call.Commit(long)
	}
	if w.Run(15 * time.Millisecond); !u.Guessed {
		t.Fatal("no commit waits on the receipt")
	}
	leader.Kill()
	ballast := rival.Acquire(sim.Exclusive("p"), sim.Exclusive("q"), sim.Exclusive("r"), sim.Exclusive("s"))
	if !ballast.AwaitGrant(soon) {
		t.Fatal(ballast.Err)
	}
	if muted.Remove(); !w.Until(soon, func() bool { return u.Stale }) {
		t.Fatalf("the request was not refused: %v", u.Err)
	}
	if ballast.Release(); !u.AwaitEnd(time.Minute) {
		t.Fatalf("it has ended: %v, with %v", u.Ended, u.Err)
	}
	expectValue(t, c, "a", long)
}
