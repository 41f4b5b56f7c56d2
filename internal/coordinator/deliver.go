package coordinator

import (
	"cmp"
	"github.com/lockledger/lockledger/internal/tr"
	"github.com/lockledger/lockledger/internal/x"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/sig"
	"github.com/lockledger/lockledger/internal/wire"
)

// Up to this many bytes, signing takes less time than waiting for the core's next turn.
const signInTurn = 192 << 10

// routes knows which link leads to each session, and holds deliveries until they are signed.
type routes struct {
	bySession map[address]*route
	byPeer    map[core.Peer]*route
	to        []core.Peer
	unsigned  []*wire.Delivery
	signing   bool
}

// address includes the key, so that one worker cannot divert another's deliveries.
type address struct {
	session wire.SessionID
	key     sig.PublicKey
}

type route struct {
	address
	peer      core.Peer
	sent      uint64    // the last part sent with a certificate
	receipted uint64    // the last part sent without
	macs      wire.MACs // for the frame that comes next
}

func newRoutes() routes {
	return routes{bySession: map[address]*route{}, byPeer: map[core.Peer]*route{}}
}

func (rs *routes) add(p core.Peer, h *wire.Hello) {
	rs.remove(p)
	r := &route{address: address{h.Session, p.Key}, peer: p, sent: h.Acked}
	rs.bySession[r.address], rs.byPeer[p] = r, r
}

func (rs *routes) remove(p core.Peer) {
	if r := rs.byPeer[p]; r != nil {
		if delete(rs.byPeer, p); rs.bySession[r.address] == r {
			delete(rs.bySession, r.address)
		}
	}
}

// queue prepares a batch's deliveries. Without a certificate they are receipts.
func (rs *routes) queue(f *flight, certificate wire.Certificate) {
	for i := range f.result.Parts {
		p := &f.result.Parts[i]
		r := rs.bySession[address{p.Session, p.Key}]
		if r == nil || p.Seq <= r.sent {
			continue
		}
		after := r.sent
		if len(certificate.Signers) > 0 {
			r.sent = p.Seq
		} else {
			after, r.receipted = max(after, r.receipted), p.Seq
		}
		rs.to, rs.unsigned = append(rs.to, r.peer), append(rs.unsigned, f.result.Deliver(i, after, &f.batch.Header, certificate))
	}
}

// deliver signs and sends what is queued, one lot at a time to keep the order.
func (c *Coordinator) deliver() {
	rs := &c.routes
	if rs.signing || len(rs.unsigned) == 0 {
		return
	}
	to, deliveries := rs.to, rs.unsigned
	rs.to, rs.unsigned, rs.signing = nil, nil, true
	sign := func() { wire.SignDeliveries(c.File.ID, c.Member.Key, deliveries) }
	send := func() {
		rs.signing = false
		for i, d := range deliveries {
			tr.T("8signed", d.Header.Index)
			c.env.Send(to[i], d)
		}
	}
	size := 0
	for _, d := range deliveries {
		size += wire.Size(d)
	}
	if x.DIRECT > 0 && size > x.DIRECT {
		var s []func(wire.Message)
		for _, p := range to {
			s = append(s, c.env.(interface {
				Sender(core.Peer) func(wire.Message)
			}).Sender(p))
		}
		c.env.Go(func() {
			sign()
			for i, d := range deliveries {
				tr.T("8signed", d.Header.Index)
				s[i](d)
			}
		}, func() { rs.signing = false })
		return
	}
	if size > signInTurn {
		c.env.Go(sign, send)
		return
	}
	sign()
	send()
}

// announce tells every client that the lead has changed.
func (c *Coordinator) announce() {
	lead := c.lead()
	for _, r := range slices.SortedFunc(maps.Values(c.routes.byPeer), func(a, b *route) int { return cmp.Compare(a.peer.N, b.peer.N) }) {
		r.receipted = 0
		c.env.Send(r.peer, lead)
	}
}

var _ = tr.T
