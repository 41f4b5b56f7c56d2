package coordinator

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/wire"
)

const (
	// A byte of log takes about this many times as long to replay as a byte of state to load.
	replayCost = 4
	// A lender may be silent for this long, since another would have to start over.
	lenderPatience = time.Second
)

// borrowing is what a leader has done to catch up since its epoch was sealed.
type borrowing struct {
	epoch          wire.Epoch
	batches, bytes uint64 // replayed since the last step
	asked          uint16 // witnesses, a bit each
}

// borrow turns to a witness's memory if the way to tip through checkpoint and log is longer.
func (c *Coordinator) borrow(tip wire.Position) {
	b := &c.borrowing
	if b.epoch != c.promised {
		*b = borrowing{epoch: c.promised}
	}
	longer := c.Refilling() || c.replayIsLonger(tip)
	b.batches, b.bytes = 0, 0
	lender, lent := c.Lender()
	if heard := c.witnesses[lender.N].heard; lent && heard != 0 && c.now-heard < lenderPatience || !longer {
		return
	}
	// From the last, since standbys read from the first.
	for n := len(c.witnesses) - 1; n >= 0; n-- {
		if w := &c.witnesses[n]; c.up(w) && w.Tip == tip && !w.Saving && b.asked&(1<<n) == 0 {
			b.asked |= 1 << n
			c.Borrow(core.Witness(n))
			return
		}
	}
}

// replayIsLonger judges the log by the latest batches, and the state by its own checkpoint.
func (c *Coordinator) replayIsLonger(tip wire.Position) bool {
	b, left := &c.borrowing, tip.Index-min(tip.Index, c.Ledger.Tip().Index)
	_, size := c.Store.Checkpoint()
	return b.batches > 0 && left*b.bytes/b.batches > uint64(max(size/replayCost, c.CheckpointAfter))
}
