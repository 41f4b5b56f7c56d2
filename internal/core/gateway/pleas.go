package gateway

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file passes pleas and respites, which have their own MACs. That needs no session of the
// gateway's, which it cannot open in an outage, and works for a holder that another gateway carries.

func (g *Gateway) passPlea(w *worker, m *wire.Plea) {
	if int(m.Witness) >= g.uplink.Witnesses() {
		return
	}
	// Waiters need respites only while bundles stand still. In an overload their pleas would fill the links ahead of holders'.
	if m.Closes == wire.OnlyWaits && g.now-g.bundles.window.moved < min(m.Since/2, standstill) {
		return
	}
	if w.pleads != m.Session {
		g.pleading.remove(w.pleads, w)
		w.pleads, g.pleading[m.Session] = m.Session, append(g.pleading[m.Session], w)
	}
	g.env.Send(core.Witness(int(m.Witness)), m)
	g.bundles.promote(w, upkeep)
}

func (g *Gateway) passRespite(m *wire.Respite) {
	for _, w := range g.pleading[m.Session] {
		g.env.Send(w.Peer, m)
	}
}
