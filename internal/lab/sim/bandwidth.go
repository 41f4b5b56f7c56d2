package sim

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file makes messages take their time on thin links. Like a real link, each has a control queue and a bulk queue.

// Line is a thin link that several senders share. It carries bytes in the order in which they were sent.
type Line struct {
	Bandwidth int // bytes a second
	busy      time.Duration
}

// Throttle lets each link from n carry only so many bytes a second, whatever its receiver's Bandwidth.
func (n *Node) Throttle(bandwidth int) { n.w.network.throttled[n.id] = bandwidth }

// bandwidth is that of a link, or zero if it has no limit.
func (net *network) bandwidth(from, to *Node) int {
	return cmp.Or(net.throttled[from.id], to.Bandwidth)
}

// Deliver sends a packet on, past all rules and weather. It may be one that has
// been held, or one that has arrived before.
func (w *World) Deliver(p *Packet) {
	r, net := route{p.From.id, p.To.id, p.Shard}, &w.network
	busy := len(net.bulk[r]) > 0
	if thin := busy || net.bandwidth(p.From, p.To) > 0 || p.To.Line != nil; !thin || !core.IsBulk(p.sent, wire.Size(p.sent), busy) {
		w.occupy(r, p, p.Size())
		w.inOrder(r, func() { w.arrive(p) })
	} else if net.bulk[r] = append(net.bulk[r], p); !busy {
		w.sendPiece(r, 0)
	}
}

// sendPiece goes on with a link's first bulk message, of which so many bytes have gone.
func (w *World) sendPiece(r route, gone int) {
	net := &w.network
	p := net.bulk[r][0]
	size := min(core.PieceBytes, p.Size()-gone)
	took, last := w.occupy(r, p, size), gone+size == p.Size()
	if !last {
		w.After(took, func() { w.sendPiece(r, gone+size) })
		return
	}
	w.inOrder(r, func() { w.arrive(p) })
	w.After(took, func() {
		if net.bulk[r] = net.bulk[r][1:]; len(net.bulk[r]) > 0 {
			w.sendPiece(r, 0)
		}
	})
}

// occupy puts some of a packet's bytes on its link, and returns how soon they will have crossed it.
func (w *World) occupy(r route, p *Packet, bytes int) time.Duration {
	net, end := &w.network, w.now
	if rate := net.bandwidth(p.From, p.To); rate > 0 {
		net.busy[r] = max(net.busy[r], w.now) + time.Duration(bytes)*time.Second/time.Duration(rate)
		end = net.busy[r]
	}
	if l := p.To.Line; l != nil {
		l.busy = max(l.busy, w.now) + time.Duration(bytes)*time.Second/time.Duration(l.Bandwidth)
		end = max(end, l.busy)
	}
	net.arrives[r] = max(net.arrives[r], end)
	if end > w.now {
		net.crossing[r] = end
	}
	return end - w.now
}

// Arriving implements core.Env.
func (l *loop) Arriving(from core.Peer) time.Duration {
	if l.w.network.crossing[route{l.server(from).id, l.id, l.shard}] > l.w.now {
		return l.Now()
	}
	return 0
}

// Backlogged implements core.Env. A real link takes about a packet at once.
func (l *loop) Backlogged(to core.Peer) bool {
	const packet = 1500
	var receiver *Node
	if !to.Role.IsClient() {
		receiver = l.server(to)
	} else if k := l.linkTo(to); k != nil {
		receiver = k.client.Node
	} else {
		return false
	}
	r := route{l.id, receiver.id, l.shard}
	wait := l.w.network.busy[r] - l.w.now
	return len(l.w.network.bulk[r]) > 0 || wait > 0 && wait*time.Duration(l.w.network.bandwidth(l.Node, receiver)) > packet*time.Second
}
