package desk

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives a gateway the parts of those of its workers that the leader does not answer.

// A link that awaits more sessions than this starts again, since some may never get a part. Live workers ask again.
const maxAwaited = 1 << 16

type gateway struct {
	link    core.Peer
	session wire.SessionID
	awaited map[wire.SessionID]wire.Await
}

// Await notes which parts a gateway waits for.
func (d *Desk) Await(from core.Peer, m *wire.Awaited) {
	if from.Role != cluster.Gateway || m.Opener.Key != from.Key || !d.view.Good() || d.view.Sessions().Revoked(from.Key) {
		return
	}
	i := slices.IndexFunc(d.gateways, func(g *gateway) bool { return g.link == from })
	if i < 0 {
		i, d.gateways = len(d.gateways), append(d.gateways, &gateway{link: from, awaited: map[wire.SessionID]wire.Await{}})
	}
	g := d.gateways[i]
	g.session = m.Opener.Session()
	for _, a := range m.List {
		if len(g.awaited) >= maxAwaited {
			clear(g.awaited)
		}
		g.awaited[a.Session] = a
	}
}

// deliverBulk is Deliver for one gateway. It reports whether that awaits nothing more.
func (d *Desk) deliverBulk(g *gateway, h *wire.Header, result *ledger.Result, certificate wire.Certificate) bool {
	var deliveries []*wire.Delivery
	for i := range result.Parts {
		p := &result.Parts[i]
		if p.Via == nil || *p.Via != g.session || p.Carrier != g.link.Key {
			continue
		}
		a, awaited := g.awaited[p.Session]
		if !awaited {
			continue
		}
		m, last := answer(&a, h, result, i, certificate)
		if m != nil && m.Ropes == nil {
			d.env.Send(g.link, &wire.Seconded{Session: p.Session, Delivery: *m})
		} else if m != nil {
			deliveries = append(deliveries, m)
		}
		if last {
			delete(g.awaited, p.Session)
		}
	}
	for lot := range core.Lots(deliveries, core.BulkBytes) {
		d.env.Send(g.link, &wire.Bulk{Deliveries: lot, Long: wire.Size(lot[0]) > core.BulkBytes})
	}
	return len(g.awaited) == 0
}
