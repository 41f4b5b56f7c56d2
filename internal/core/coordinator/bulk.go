package coordinator

import (
	"cmp"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file sends each gateway the parts of the sessions that have named it. It keeps nothing for each
// of those: a link has had every part from some batch on, and a part says in which batch the one before it was.

// bulk is what one batch has for one gateway's link.
type bulk struct {
	to         core.Peer
	deliveries []*wire.Delivery
}

// carries reports whether a part is for a link. That must have asked for the session of the part's gateway, and have that gateway's key.
func (r *route) carries(p *ledger.Part) bool {
	return p.Via != nil && r.session == *p.Via && r.key == p.Carrier && !p.Astray
}

// queueVia adds a certified batch's ith part to the bulk of each link that carries it.
func (rs *routes) queueVia(f *flight, i int) {
	p := &f.result.Parts[i]
	for _, r := range rs.gateways {
		if !r.carries(p) || p.Dropped {
			continue
		}
		var after uint64
		if r.from != 0 && p.Since >= r.from {
			after = p.Seq - 1
		}
		r.bulk = append(r.bulk, f.result.Prepare(i, after, &f.completion.Header, f.certificate))
	}
}

// endBulks follows queueVia for all of a batch.
func (rs *routes) endBulks(f *flight) {
	for _, r := range rs.gateways {
		if len(r.bulk) > 0 {
			rs.bulks, r.bulk = append(rs.bulks, bulk{r.peer, r.bulk}), nil
		}
		r.from = cmp.Or(r.from, f.position.Index)
	}
}

// deliverBulks leaves the hashing and signing to the links.
func (c *Coordinator) deliverBulks() {
	id, key := c.File.ID, c.Member.Key
	for _, b := range c.routes.bulks {
		if c.Ledger.Revoked(b.to.Key) {
			continue
		}
		for lot := range core.Lots(b.deliveries, core.BulkBytes) {
			c.env.SendFinished(b.to, &wire.Bulk{Deliveries: lot}, func() { wire.SignDeliveries(id, key, lot) })
		}
	}
	c.routes.bulks = nil
}
