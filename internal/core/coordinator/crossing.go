package coordinator

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is a coordinator's part in a change of the cluster file: it makes the stop, and goes on under the next file.

// Cross makes a coordinator of a replica whose file lists it. Last is this process's coordinator under the file before, or nil.
// Its boot nonce goes on, since witnesses may have heard that already. It has signed nothing in the new set.
func Cross(r *replica.Replica, last *Coordinator) *Coordinator {
	c := newCoordinator(r)
	if last != nil {
		c.self.Boot = last.self.Boot
	}
	return c
}

// stopAmong returns those of some view changes that make a stop, or nil.
// Soon reports whether the witnesses that are still to send theirs could complete one.
func (c *Coordinator) stopAmong(all []wire.ViewChange) (stop []wire.ViewChange, soon bool) {
	awaited := 0
	for i := range c.witnesses {
		if w := &c.witnesses[i]; c.up(w) && w.Standing == wire.Good && (w.viewChange == nil || w.viewChange.Epoch < c.promised) {
			awaited++
		}
	}
	for _, one := range all {
		if one.Order == nil {
			continue
		}
		alike := slices.DeleteFunc(slices.Clone(all), func(v wire.ViewChange) bool { return v.Order == nil || v.Order.File != one.Order.File })
		if stop := verify.EnoughOf(c.shard, alike); stop != nil {
			return stop, false
		}
		soon = soon || len(alike)+awaited >= c.shard.Quorum()
	}
	return nil, soon && c.now-c.promisedAt < stopGather
}
