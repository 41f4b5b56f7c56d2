package coordinator

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// catchUp is what a leader has done to catch up since it was elected.
type catchUp struct {
	epoch          wire.Epoch
	batches, bytes uint64 // replayed since the last step
	asked          uint16 // witnesses asked for the whole state, a bit each
	split          bool   // it has asked for shares
	began          time.Duration
}

// fetchLiveSnapshot turns to the witnesses' memory if the way to tip through checkpoint and log is longer.
// It first asks each for a share, since one link is slower than loading. If that fails, it asks one at a time.
func (c *Coordinator) fetchLiveSnapshot(tip wire.Position) {
	b := &c.catchUp
	if b.epoch != c.promised {
		*b = catchUp{epoch: c.promised, began: c.now}
	}
	longer := c.Refilling() || c.replayIsLonger(tip)
	b.batches, b.bytes = 0, 0
	silent := func(p core.Peer) bool {
		heard := c.witnesses[p.N].heard
		return heard == 0 || c.now-heard >= senderPatience && !c.Arriving(p)
	}
	if senders, live := c.Senders(); live && !slices.ContainsFunc(senders, silent) || !longer {
		return
	}
	var able []core.Peer
	var more bool
	// From the last, since standbys read from the first.
	for n := len(c.witnesses) - 1; n >= 0; n-- {
		switch w := &c.witnesses[n]; {
		case !c.up(w) || w.Saving || b.asked&(1<<n) != 0:
		case w.Promise >= c.promised && w.Leader != c.self: // it would refuse
		case w.Tip == tip && w.Leader == c.self:
			able = append(able, core.Witness(n))
		default:
			more = true
		}
	}
	switch {
	case len(able) == 0 || more && c.now-b.began < sendersGather:
	case len(able) > 1 && !b.split:
		b.split = true
		c.FetchLiveSnapshot(able...)
	default:
		b.asked |= 1 << able[0].N
		c.FetchLiveSnapshot(able[0])
	}
}

// replayIsLonger judges the log up to tip by the latest batches.
func (c *Coordinator) replayIsLonger(tip wire.Position) bool {
	b, left := &c.catchUp, tip.Index-min(tip.Index, c.Ledger.Tip().Index)
	return b.batches > 0 && c.CopyIsShorter(int64(left*b.bytes/b.batches))
}
