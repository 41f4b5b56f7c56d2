package through

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file moves a worker's new calls away from an agent that still answers. Its calls under way and its grants stay.
//
// Each worker has the agents in a random order of its own, and goes back to an earlier one when it can. So they share the load again after a restart.
// And it leaves one that gets nothing done, such as an agent that is cut off from the cluster, or hides that its key is revoked.

const (
	returnAfter = time.Minute
	// An agent is left once calls have failed for this long, and none has been served. The time doubles with each such move, since all may fail alike.
	firstDoubt   = 2 * time.Second
	longestDoubt = time.Minute
	// A worker returns to such an agent, or to one that has lied, only after this long or when others fail.
	shunFor = time.Hour
)

// choice is under the agents' mutex.
type choice struct {
	shunned []time.Duration // each address, until then
	moving  bool
	doubts  int // moves since a call was last served
}

// Even an agent that the cluster has barred can prove these.
var denials = []wire.Answer{wire.Denied, wire.Expired, wire.Forbidden}

// noteOutcome is told how each request that was sent has ended.
func (c *conn) noteOutcome(answer wire.Answer, err error) {
	if err == nil && !slices.Contains(denials, answer) {
		if c.failingSince.Load() != 0 {
			c.failingSince.Store(0)
		}
		return
	}
	now, a := clock(), c.agents
	if len(a.Addresses) == 1 || c.failingSince.CompareAndSwap(0, int64(now)) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if since := time.Duration(c.failingSince.Load()); since != 0 && now-since > min(firstDoubt<<a.doubts, longestDoubt) && a.mayMove(c) {
		c.failingSince.Store(0)
		a.shunned[c.n], a.doubts = now+shunFor, min(a.doubts+1, 8)
		a.move(c, a.inTurn(c.n + 1)[:len(a.Addresses)-1])
	}
}

func (c *conn) shun() {
	c.agents.mu.Lock()
	defer c.agents.mu.Unlock()
	c.agents.shunned[c.n] = clock() + shunFor
}

func (c *conn) planReturn() {
	c.returnAt.Store(int64(clock() + c.agents.ReturnAfter/2 + rand.N(c.agents.ReturnAfter)))
}

// returnIfDue is for a stream that is about to get a call.
func (c *conn) returnIfDue() {
	if c.n == 0 || clock() < time.Duration(c.returnAt.Load()) {
		return
	}
	a, now := c.agents, clock()
	c.planReturn()
	a.mu.Lock()
	defer a.mu.Unlock()
	if better := slices.DeleteFunc(a.inTurn(0)[:c.n], func(n int) bool { return a.shunned[n] > now }); len(better) > 0 && a.mayMove(c) {
		a.move(c, better)
	}
}

func (a *Agents) mayMove(from *conn) bool { return !a.moving && a.current.Load() == from }

// move dials beside the calls, so none waits for an agent that is still down.
func (a *Agents) move(from *conn, to []int) {
	a.moving = true
	go func() {
		c, err := a.dialRound(to)
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.moving = false; err == nil {
			a.take(c, from)
		}
	}()
}
