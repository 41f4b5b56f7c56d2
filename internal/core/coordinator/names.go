package coordinator

import (
	"maps"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes the offers that witnesses make by name, and notices when the links to them are full.

type names struct {
	unsorted []offeredName
	asked    map[sig.Hash]question // of one witness each
	strains  []core.Strain         // by witness
	full     uint16                // the witnesses whose links were full at the last look, as bits
}

// question is one for a frame that a witness has named.
type question struct {
	witness int
	at      time.Duration
}

// awaits reports whether the answer may still come.
func (c *Coordinator) awaits(q question) bool {
	return c.now-q.at < 2*c.term.trips[q.witness].Round()+core.UsualJitter || c.Arriving(core.Witness(q.witness))
}

type offeredName struct {
	wire.FrameName
	by int
}

// siftNames takes the named frames for offers, and asks for those that have not come.
// One answer will do. If it is lost, the witnesses repeat the name.
func (c *Coordinator) siftNames() {
	ns := &c.term.names
	if len(ns.unsorted) > 0 {
		maps.DeleteFunc(ns.asked, func(_ sig.Hash, q question) bool { return !c.awaits(q) })
	}
	for _, f := range ns.unsorted {
		if a := c.intake.byDigest[f.Digest]; a != nil && a.checked {
			a.kept |= 1 << f.by
			c.offer(a)
		} else if _, asked := ns.asked[f.Digest]; !asked && c.Ledger.Stamp(f.Session).Frame < f.Number {
			if ns.asked == nil {
				ns.asked = map[sig.Hash]question{}
			}
			ns.asked[f.Digest] = question{f.by, c.now}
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
		// Batches pass the copy of a large frame.
		backlogged := c.term.spread.links[n].leaving == nil && c.env.Backlogged(core.Witness(n))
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
