package sim

import (
	"math"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// unrooted is what the first node to apply a batch found.
type unrooted struct {
	ledger.Unrooted
	by *Node
}

// probe has nodes take express steps for all, none or some of the operations. After each batch they must agree all the
// same, also in what its root leaves out, and whatever they have undone or loaded before.
func (n *Node) probe() ledger.Probe {
	p := ledger.Probe{General: []uint64{0, math.MaxUint64, 0x0840_2103_0010_8a01, 0}[(uint64(n.id)+n.w.Seed)%4]}
	if n.Load != nil {
		return p
	}
	p.Ended = func(at wire.Position, own ledger.Unrooted) {
		if first, known := n.w.unrooted[at.Hash]; !known {
			n.w.unrooted[at.Hash] = unrooted{own, n}
		} else if first.Unrooted != own {
			n.w.Failf("%s and %s differ in what batch %d has left: %+v, %+v", first.by, n, at.Index, first.Unrooted, own)
		}
	}
	return p
}
