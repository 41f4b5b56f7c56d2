package sim

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// TightSeeds can be added to the first seed of any kind of run but ChangeSeeds. Its clients then
// share keys, with limits so low that requests are refused and sessions dropped all the time.
const TightSeeds = BusySeeds / 2

// ample is an allowance that no run uses up.
const ample = 1 << 40

// crowded is in the error for a session too many.
const crowded = "this profile's key has"

// tighten lowers the limits for the batches that are made before the faults
// heal. They would not let every request through, which the real ones do.
func (r *run) tighten() {
	const kib, plenty = 1 << 10, 1 << 28
	tight := cluster.Limits{
		Sessions: pick(r, 2, 6, plenty, plenty), Tickets: pick(r, 4, 12, plenty), Bytes: pick(r, kib, 4*kib, 16*kib, plenty),
		Unread: pick(r, 2*kib, 5*kib, 8*kib, 16*kib), Silence: r.millis(10, 200, 1000),
	}
	r.logf("limits: %+v", tight)
	for _, n := range r.Witnesses {
		n.Allowance = pick[int64](r, 64*kib, 256*kib, ample, ample, ample, ample, ample, ample)
	}
	until := make([]uint64, r.Shards)
	r.tightUntil = until
	r.File.Limits = func(shard uint16, tip uint64) cluster.Limits {
		if !r.faults.healed {
			until[shard] = max(until[shard], tip)
		}
		if tip <= until[shard] {
			return tight
		}
		return cluster.Limits{Sessions: plenty, Tickets: plenty, Bytes: plenty, Unread: plenty, Silence: time.Hour}
	}
}

// loosen waits until every shard is past its low limits, and their last refusals have been heard.
func (r *run) loosen() {
	if !r.tight {
		return
	}
	for _, n := range r.Witnesses {
		n.Allowance = ample
	}
	for shard, last := range r.tightUntil {
		r.demand("the low limits to end", r.Until(recoverWithin, func() bool { return r.Certified(uint16(shard)).Index > last }))
	}
	for shard := range r.tightUntil {
		r.demand("the allowances to rise", r.Until(recoverWithin, func() bool {
			l := r.Witnesses[0].Witness(uint16(shard)).Ledger
			return !l.Busy() && !slices.ContainsFunc(r.Witnesses, func(n *Node) bool { return l.Allowance(n.Index) != ample })
		}))
	}
	r.Run(restFor)
}

// nextKey numbers the key of the load's next client.
func (r *run) nextKey() int {
	if r.tight && !r.oneIn(4) {
		return 0
	}
	return len(r.Clients)
}
