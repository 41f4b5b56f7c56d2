package replica

import "github.com/lockledger/lockledger/internal/protocol/wire"

// This file chooses between replaying the log and copying the state. It judges the
// log by its latest batches, and the state by this node's own.

// A byte of log takes about this many times as long to replay as a byte of state to load.
const replayCost = 4

// CopyIsShorter reports whether the state would load sooner than this many bytes of log would replay.
func (r *Replica) CopyIsShorter(log int64) bool {
	return r.outweighs(log, replayCost, r.CheckpointAfter)
}

// refillIsShorter weighs the log up to the source's checkpoint. A refill costs
// a witness its older log, so it must save seconds.
func (r *Replica) refillIsShorter(m *wire.Fetched) bool {
	tip := r.Ledger.Tip().Index
	if len(m.Batches) == 0 || m.Checkpoint <= tip || r.fetch.refilled {
		return false
	}
	return r.outweighs(int64(sizeOf(m.Batches)/len(m.Batches))*int64(m.Checkpoint-tip), replayCost/2, 4*r.CheckpointAfter)
}

// outweighs reports whether log, at cost for each byte, is more than the state. Up to least bytes never are.
func (r *Replica) outweighs(log, cost, least int64) bool {
	return log > max(r.StateSize()/cost, least)
}
