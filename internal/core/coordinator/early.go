package coordinator

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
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

// handsOffEarly reports whether the next batch should pass the usual pacing. With early commits a hot record
// changes hands once a batch, however long the rounds are. But more batches would only lengthen a queue at the witnesses.
func (c *Coordinator) handsOffEarly() bool {
	return c.intake.urgent && c.routes.inviting > 0 && !c.term.pacer.Queues()
}

// handOffDue is when such a batch is cut. On a long path these leave a quarter of the flight free, so that they never stop the others.
func (t *term) handOffDue() time.Duration {
	return t.pacer.Last() + max(batchGap/2, t.pacer.Round()/(maxFlight*3/4))
}

// invite tells clients what they can act on in a batch that has just been cut. While certificates
// are overdue it sends no receipts, since a commit that went into an outage would have an unknown outcome.
func (c *Coordinator) invite(t *term, f *flight) {
	if c.routes.inviting > 0 && c.term == t && f.cut-t.flight[0].cut <= 2*t.slow() {
		c.inviteClients(f)
		c.inviteGateways(f)
	}
	c.hurryReaders()
}

func (c *Coordinator) inviteClients(f *flight) {
	var to []core.Peer
	var receipts []*wire.Delivery
	for i := range f.result.Parts {
		p := &f.result.Parts[i]
		if !p.Grants || p.Via != nil {
			continue
		}
		for _, r := range c.routes.bySession[address{p.Session, p.Key}] {
			if !r.macs.Receipts {
				continue
			}
			if d := f.receipt(i, max(r.sent, r.receipted)); d != nil {
				r.receipted, to, receipts = p.Seq, append(to, r.peer), append(receipts, d)
			}
		}
	}
	c.sendSigned(to, receipts, func(d *wire.Delivery) wire.Message { return (*wire.Receipt)(d) })
}

// inviteGateways sends bulks without a certificate. Only a gateway knows which of its workers want them.
func (c *Coordinator) inviteGateways(f *flight) {
	for _, r := range c.routes.gateways {
		var receipts []*wire.Delivery
		for i := 0; r.macs.Receipts && i < len(f.result.Parts); i++ {
			if p := &f.result.Parts[i]; p.Grants && r.carries(p) {
				if d := f.receipt(i, c.term.lastSent(p)); d != nil {
					receipts = append(receipts, d)
				}
			}
		}
		if len(receipts) > 0 {
			c.routes.bulks = append(c.routes.bulks, bulk{r.peer, receipts})
		}
	}
	c.deliverBulks()
}

// lastSent returns the last part before p that its gateway has been sent, with a certificate or as a receipt.
// It looks back through the batches in flight, since the leader keeps nothing for a carried session.
func (t *term) lastSent(p *ledger.Part) uint64 {
	for oldest := t.flight[0].position.Index; p.Since >= oldest; {
		parts := t.flight[p.Since-oldest].result.Parts
		i, found := slices.BinarySearchFunc(parts, p.Session, func(q ledger.Part, id wire.SessionID) int { return q.Session.Compare(id) })
		if !found || parts[i].Grants {
			break
		}
		p = &parts[i]
	}
	return p.Seq - 1
}

// receipt returns the batch's ith part with those before it that come after a given one, or nil if they are not to be sent.
func (f *flight) receipt(i int, after uint64) *wire.Delivery {
	if f.result.Parts[i].Dropped {
		return nil
	}
	d, long := f.result.Prepare(i, after, &f.completion.Header, wire.Certificate{}), 0
	for _, part := range d.Ropes {
		long += part.LongValues()
	}
	if long > maxLongValues {
		return nil
	}
	return d
}
