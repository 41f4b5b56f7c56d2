package coordinator

import "github.com/lockledger/lockledger/internal/protocol/wire"

// outOfReach reports whether a witness is so far behind that it would drop the next batch. Sending
// that would only take its link from the log or the checkpoint that it is fetching.
func (c *Coordinator) outOfReach(n int) bool {
	w, tip := &c.witnesses[n], c.Ledger.Tip()
	opensEpoch := tip.Epoch < c.promised // a witness keeps that batch, however far ahead
	return w.heard != 0 && !opensEpoch && w.Tip.Index+wire.MaxUnsettled < tip.Index
}
