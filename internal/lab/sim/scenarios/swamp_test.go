package scenarios

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Each call is for two documents, of which the session has room for a few dozen. They all queue behind another client.
func TestAQueueThatPassesAtOnceCostsItsClientNoLock(t *testing.T) {
	const calls = 60
	docs := []wire.Claim{sim.Exclusive("doc/1"), sim.Exclusive("doc/2")}
	with := func(name string) []wire.Claim { return append([]wire.Claim{sim.Exclusive(name)}, docs...) }
	id := func(n int) string { return wire.OncePrefix + strconv.Itoa(n) }
	for name, kind := range map[string]struct {
		call    func(*sim.Client, int) *sim.Call
		givesUp bool
		want    error
		count   string
	}{
		"timed out":   {call: func(c *sim.Client, _ int) *sim.Call { return c.Acquire(docs...) }, givesUp: true},
		"redelivered": {call: func(c *sim.Client, n int) *sim.Call { return c.Update(countUp, with(id(n))...).Call }, want: session.ErrAlreadyCommitted},
		"hot updates": {call: func(c *sim.Client, _ int) *sim.Call { return c.Update(countUp, with("count")...).Call }, count: strconv.Itoa(calls)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			w.File.Limits = func(uint16, uint64) cluster.Limits {
				return cluster.Limits{Sessions: 100, Tickets: 1000, Bytes: 1 << 30, Unread: 512 << 10, Silence: time.Hour}
			}
			c, other := updater(t, w), updater(t, w)
			for n, doc := range docs {
				commit(t, hold(t, other, string(doc.Name)), strings.Repeat(fmt.Sprint(n), 20_000))
			}
			for n := range calls {
				job := other.Acquire(with(id(n))...)
				job.AwaitGrant(soon)
				commit(t, job, "done")
			}
			held, blocker := hold(t, c, "held"), hold(t, other, "doc/1")
			var queue []*sim.Call
			for n := range calls {
				queue = append(queue, kind.call(c, n))
			}
			if kind.want == nil { // a repeat leaves its queue at once
				w.Run(time.Second)
			}
			if blocker.Release(); kind.givesUp {
				for _, call := range queue {
					call.Release()
				}
			}
			for _, call := range queue {
				if call.AwaitEnd(soon); !call.Ended || !errors.Is(call.Err, kind.want) {
					t.Fatalf("a call has ended: %v, with %v", call.Ended, call.Err)
				}
			}
			if w.Run(time.Second); !held.Valid() {
				t.Error("the client has lost its other lock")
			}
			if !other.Try(docs...).AwaitGrant(soon) {
				t.Error("the documents are still locked")
			}
			expectValue(t, other, "count", kind.count)
		})
	}
}

func TestWaitersThatAreSentBackAreAllServedAcrossShards(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 100, Tickets: 1000, Bytes: 1 << 30, Unread: 100 << 10, Silence: time.Hour}
	}
	c, writer := updater(t, w), updater(t, w)
	var claims []wire.Claim
	var values []string
	for n := 10; n < 50; n++ {
		claims, values = append(claims, sim.Exclusive(fmt.Sprint("doc/", n))), append(values, strings.Repeat(fmt.Sprint(n), 10_000))
	}
	held, growing := hold(t, c, "held"), writer.Acquire(claims...)
	growing.AwaitGrant(soon)
	served := 0
	for n := range len(claims) - 1 {
		call := c.Acquire(sim.Shared(string(claims[n].Name)), sim.Shared(string(claims[n+1].Name)))
		call.Changed = func() {
			if call.Granted && call.Value(0) == values[n] && call.Value(1) == values[n+1] {
				served, call.Changed = served+1, nil
			}
		}
	}
	w.Run(time.Second)
	growing.Commit(values...)
	if !w.Until(soon, func() bool { return served == len(claims)-1 }) || !held.Valid() {
		t.Errorf("%d waiters have their values, and the other lock is valid: %v", served, held.Valid())
	}
}
