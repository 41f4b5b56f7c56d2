package coordinator

import (
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sendAhead sends a batch's parts before its certificate.
func (c *Coordinator) sendAhead(f *flight) {
	var receipts []*wire.Delivery
	for i := range f.result.Parts {
		p := &f.result.Parts[i]
		for _, r := range c.routes.bySession[address{p.Session, p.Key}] {
			if r.sent > 100 {
				f.ahead, receipts = append(f.ahead, r.peer), append(receipts, f.receipt(i, p.Seq-1))
			}
		}
	}
	c.sendSigned(f.ahead, receipts, func(d *wire.Delivery) wire.Message { return (*wire.Receipt)(d) })
}

// passVotes gives those clients the countersignatures.
func (c *Coordinator) passVotes(f *flight) {
	for _, s := range f.certificate.Signers {
		m := &wire.Countersigned{Epoch: f.certificate.Epoch, Index: f.position.Index, Countersignature: s}
		for _, client := range f.ahead {
			c.env.Send(client, m)
		}
	}
}
