// Package seats bounds the Applys that end with a post. Such a job counts as a ticket in its highest shard, its home, while it waits
// in lower ones. Enough of them would leave no room there for their own posts, or for the key's other calls.
package seats

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// PerShard is how many jobs of one caller may be under way from one lowest shard to one home.
	PerShard = 16_384
	// PerHome is how many from all shards, so one shard's backlog holds up no other's. It is two thirds of what a witness of 256 MiB lets a key have.
	PerHome = 2 * PerShard
	// Few jobs may begin from one lowest shard while one of their lower shards is silent.
	// Some must, so that witnesses can protect them from a leader that only feigns it.
	Few = 256
	// The first that waits for such a shard looks this often.
	checkSilenceEvery = 10 * time.Millisecond
)

// lazy makes each value at its first use.
type lazy[K comparable, V any] struct{ values sync.Map }

func (l *lazy[K, V]) get(key K, create func() V) V {
	found, ok := l.values.Load(key)
	if !ok {
		found, _ = l.values.LoadOrStore(key, create())
	}
	value, _ := found.(V)
	return value
}

// room lets in as many as its capacity, in the order of their coming.
type room chan struct{}

func roomFor(n int) func() room { return func() room { return make(room, n) } }

func (r room) enter(wait Wait) error {
	select {
	case r <- struct{}{}:
		return nil
	default:
	}
	ctx := wait()
	select {
	case r <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r room) leave() { <-r }

// Wait is called only by a job that has to wait, and returns the context for that.
type Wait func() context.Context

// route is a job's lowest shard and its home.
type route [2]uint16

// Caller has the seats of one client, or of one worker behind an agent. The zero value is ready.
type Caller struct {
	byRoute lazy[route, room]
	byHome  lazy[uint16, room]
}

type callerKey struct{}

// For returns a context whose calls take a caller's seats, and not their client's. So no worker's backlog holds up another behind the same agent.
func For(ctx context.Context, c *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Gate is one client's. The zero value is ready.
type Gate struct {
	own    Caller
	routes lazy[route, *traffic]
}

// traffic is that of all callers on one route.
type traffic struct {
	begun  atomic.Int64       // jobs that no silent shard keeps back
	fronts lazy[uint16, room] // by silent shard, for the one waiter that looks at it
}

func (g *Gate) traffic(r route) *traffic {
	return g.routes.get(r, func() *traffic { return new(traffic) })
}

// Begun counts the jobs on a route that are under way or wait only for a seat.
func (g *Gate) Begun(lowest, home uint16) int {
	return int(g.traffic(route{lowest, home}).begun.Load())
}

// Enter returns once a job on the given shards, which ascend, may begin. Unless it fails, leave must follow.
func (g *Gate) Enter(ctx context.Context, shards []uint16, silent func(uint16) bool, wait Wait) (leave func(), _ error) {
	lower, home := shards[:len(shards)-1], shards[len(shards)-1]
	r := route{lower[0], home}
	t := g.traffic(r)
	for _, shard := range lower {
		if err := t.awaitShard(shard, silent, wait); err != nil {
			return nil, err
		}
	}
	t.begun.Add(1)
	caller, given := ctx.Value(callerKey{}).(*Caller)
	if !given {
		caller = &g.own
	}
	onRoute, atHome := caller.byRoute.get(r, roomFor(PerShard)), caller.byHome.get(home, roomFor(PerHome))
	err := onRoute.enter(wait)
	if err == nil {
		if err = atHome.enter(wait); err == nil {
			return func() { atHome.leave(); onRoute.leave(); t.begun.Add(-1) }, nil
		}
		onRoute.leave()
	}
	t.begun.Add(-1)
	return nil, err
}

func (t *traffic) awaitShard(shard uint16, silent func(uint16) bool, wait Wait) error {
	shut := func() bool { return t.begun.Load() >= Few && silent(shard) }
	if !shut() {
		return nil
	}
	front := t.fronts.get(shard, roomFor(1))
	if err := front.enter(wait); err != nil {
		return err
	}
	defer front.leave()
	for ctx := wait(); shut(); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(checkSilenceEvery):
		}
	}
	return nil
}
