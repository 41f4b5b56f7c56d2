package coordinator

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file sends receipts to the clients that would commit on them, as soon as their batch is signed.

// The certified delivery brings the same bytes again, so a receipt carries no more long values than this.
const maxLongValues = wire.MaxValue

// setMACs keeps a link's latest MACs, and counts the links that want receipts, so that a shard with none pays nothing.
func (rs *routes) setMACs(r *route, m wire.MACs) {
	if r.macs.Receipts {
		rs.inviting--
	}
	if r.macs = m; m.Receipts {
		rs.inviting++
	}
}

// invite sends the receipts of a batch that has just been cut. While certificates
// are overdue it sends none, since a commit that went into an outage would have an unknown outcome.
func (c *Coordinator) invite(t *term, f *flight) {
	if c.routes.inviting == 0 || c.term != t || f.cut-t.flight[0].cut > 2*t.slow() {
		return
	}
	var to []core.Peer
	var receipts []*wire.Delivery
	for i := range f.result.Parts {
		p := &f.result.Parts[i]
		if !p.Grants || p.Dropped || p.Via != nil {
			continue
		}
		for _, r := range c.routes.bySession[address{p.Session, p.Key}] {
			if !r.macs.Receipts {
				continue
			}
			if d := f.result.Prepare(i, max(r.sent, r.receipted), &f.completion.Header, wire.Certificate{}); longValues(d) <= maxLongValues {
				r.receipted, to, receipts = p.Seq, append(to, r.peer), append(receipts, d)
			}
		}
	}
	c.sendSigned(to, receipts, func(d *wire.Delivery) wire.Message { return (*wire.Receipt)(d) })
}

func longValues(d *wire.Delivery) (bytes int) {
	for _, part := range d.Ropes {
		bytes += part.LongValues()
	}
	return bytes
}
