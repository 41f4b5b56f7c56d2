package coordinator

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps copies of small frames off full links. Witnesses then offer such a frame by its name,
// and a batch leaves it out for those that have offered it. Links with room carry every copy, which never costs a round trip.

// leastGap is the size from which operations are worth leaving out of a batch.
const leastGap = 128

type names struct {
	unsorted []offeredName
	asked    map[sig.Hash]bool // of one witness each, since askedAt
	askedAt  time.Duration
	strains  []core.Strain // by witness
	whole    [cluster.MaxWitnesses]whole
	full     uint16 // the witnesses whose links were full at the last look, as bits
}

type offeredName struct {
	wire.FrameName
	by int
}

// siftNames takes the named frames for offers, and asks for those that have not come.
// One answer will do. If it is lost, the witnesses repeat the name.
func (c *Coordinator) siftNames() {
	ns := &c.term.names
	if c.now-ns.askedAt > quietAfter {
		ns.asked, ns.askedAt = nil, c.now
	}
	for _, f := range ns.unsorted {
		if a := c.intake.byDigest[f.Digest]; a != nil && a.checked {
			a.kept |= 1 << f.by
			c.offer(a)
		} else if !ns.asked[f.Digest] && c.Ledger.Stamp(f.Session).Frame < f.Number {
			if ns.asked == nil {
				ns.asked = map[sig.Hash]bool{}
			}
			ns.asked[f.Digest] = true
			c.env.Send(core.Witness(f.by), &wire.FetchFrame{Digest: f.Digest})
		}
	}
	ns.unsorted = ns.unsorted[:0]
}

// clogged looks at the links, and reports whether a batch would only queue on so many that it could not be certified.
// It had better wait, since the witnesses meanwhile offer its frames, which it can then leave out.
func (c *Coordinator) clogged() bool {
	ns, free := &c.term.names, 0
	ns.full = 0
	for n := range c.witnesses {
		// The pieces of a large frame leave room for batches between them.
		backlogged := !c.term.spread.links[n].busy && c.env.Backlogged(core.Witness(n))
		full := ns.strains[n].Full(c.now, backlogged, c.File.Tolerance)
		if full {
			ns.full |= 1 << n
		}
		if !full || !backlogged {
			free++
		}
	}
	return free < c.shard.Quorum()
}
