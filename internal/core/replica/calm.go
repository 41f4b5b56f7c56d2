package replica

import "time"

const (
	// CalmEvery is how often the nodes of a calm shard speak. Nearly all that they cost then is waking
	// for each other's messages. It fits three times into the shortest silence that counts as a failure.
	CalmEvery = 125 * time.Millisecond
	calmAfter = 20 // batches
)

// Idle reports whether no lock is held, and no client or other shard has been heard lately.
func (r *Replica) Idle() bool { return r.Ledger.Tip().Index > r.Ledger.Worked()+calmAfter }

// Calm reports whether nothing waits for this node.
func (r *Replica) Calm() bool {
	return r.Idle() && r.saving == nil && r.supplementing == nil && r.refill == nil && r.liveSnapshot == nil
}
