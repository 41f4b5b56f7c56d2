package gateway

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// passBulk gives each worker its delivery.
func (g *Gateway) passBulk(from core.Peer, m *wire.Bulk) {
	if !g.uplink.Vouches(from, m) {
		return
	}
	if len(m.Deliveries[0].Certificate.Signers) == 0 {
		g.passReceipts(m)
		return
	}
	g.uplink.Passed(m.Deliveries[0].Header.Index)
	g.counts.Deliveries += uint64(len(m.Deliveries))
	for _, d := range m.Deliveries {
		g.pass(d.Session(), d)
	}
}

// pass sends a message on every link that has attached the session, so that a copy of the profile cannot divert it.
func (g *Gateway) pass(session wire.SessionID, m wire.Message) {
	for _, w := range g.bySession[session] {
		if g.env.Send(w.Peer, m); wire.Size(m) >= bulkyReply {
			w.bulkyLeft = bulkyAfterReply
		}
	}
}
