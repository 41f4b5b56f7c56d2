package gateway

import "github.com/lockledger/lockledger/internal/protocol/wire"

// This file passes the leader's receipts to the workers that would commit on them.

// setWantsReceipts counts those workers. The gateway asks the leader for receipts while there are any.
func (g *Gateway) setWantsReceipts(w *worker, wants bool) {
	if w.wantsReceipts {
		g.wantReceipts--
	}
	if w.wantsReceipts = wants; wants {
		g.wantReceipts++
	}
}

// passReceipts is passBulk for one without a certificate.
func (g *Gateway) passReceipts(m *wire.Bulk) {
	for _, d := range m.Deliveries {
		for _, w := range g.bySession[d.Session()] {
			if w.wantsReceipts {
				g.env.Send(w.Peer, (*wire.Receipt)(d))
			}
		}
	}
}
