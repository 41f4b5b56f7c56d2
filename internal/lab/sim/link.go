package sim

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A failed dial is reported at most this often, like the real back-off.
	redialEvery = 20 * time.Millisecond
	// The other end of a link learns this late that a machine lost power.
	keepAlive = 3 * time.Second
)

func (k *link) peer() core.Peer {
	return core.Peer{Role: k.client.role(), N: k.number, Key: k.client.Member.Credential.Key, Rights: k.rights}
}

func (k *link) heardBy(l *loop) bool {
	return l == k.client && !k.clientGone || l == k.server && !k.serverGone
}

func (k *link) other(l *loop) (*loop, core.Peer) {
	if l == k.client {
		peer, _ := l.peerOf(k.server.Node)
		return k.server, peer
	}
	return k.client, k.peer()
}

// forget ends l's side of the link.
func (k *link) forget(l *loop) {
	k.clientGone, k.serverGone = k.clientGone || l == k.client, k.serverGone || l == k.server
	l.links = slices.DeleteFunc(slices.Clone(l.links), func(other *link) bool { return other == k })
}

// broke tells l's core, in its turn, that the link is over.
func (k *link) broke(l *loop) {
	l.post(func() {
		if k.heardBy(l) {
			k.forget(l)
			_, peer := k.other(l)
			l.core.Disconnected(peer)
		}
	})
}

// close ends l's side, and the other's once what was sent has arrived.
func (k *link) close(l *loop) {
	k.forget(l)
	other, _ := k.other(l)
	l.w.inOrder(route{l.id, other.id, l.shard}, func() { k.broke(other) })
}

func (l *loop) linkTo(p core.Peer) *link {
	for _, k := range l.links {
		if _, peer := k.other(l); peer.Role == p.Role && peer.N == p.N {
			return k
		}
	}
	return nil
}

// dial returns a client's link to a server, or nil if none can be made.
func (l *loop) dial(p core.Peer) *link {
	server := l.server(p)
	if i := slices.IndexFunc(l.links, func(k *link) bool { return k.server.Node == server }); i >= 0 {
		return l.links[i]
	}
	if !server.Up() || !l.finds(p) {
		l.dialFails(server)
		return nil
	}
	l.w.network.links++
	k := &link{client: l, server: server.loops[l.shard], number: l.w.network.links, rights: l.Member.Rights()}
	l.links, k.server.links = append(l.links, k), append(k.server.links, k)
	return k
}

func (l *loop) dialFails(server *Node) {
	r, net := route{l.id, server.id, l.shard}, &l.w.network
	if l.w.now >= net.dialled[r] {
		wait := l.w.upTo(redialEvery)
		net.dialled[r] = l.w.now + wait
		l.w.After(wait, func() { l.disconnect(server) })
	}
}

func (l *loop) disconnect(server *Node) {
	l.post(func() {
		if p, known := l.peerOf(server); known {
			l.core.Disconnected(p)
		}
	})
}

// Hangup implements core.Env.
func (l *loop) Hangup(p core.Peer) {
	if k := l.linkTo(p); k != nil {
		k.close(l)
	} else if !p.Role.IsClient() && !l.role().IsClient() {
		l.tell(l.server(p))
	}
}

// tell lets another server know that its link with this one has closed.
func (l *loop) tell(server *Node) {
	if server.Up() && server != l.Node && (l.isWitness() || server.isWitness()) {
		other := server.loops[l.shard]
		l.w.inOrder(route{l.id, server.id, l.shard}, func() { other.disconnect(l.Node) })
	}
}

// endLinks is what the end of a process does to its links.
func (l *loop) endLinks(closed bool) {
	for _, k := range l.links {
		if other, _ := k.other(l); closed {
			k.close(l)
		} else {
			l.w.After(l.w.upTo(keepAlive), func() { k.broke(other) })
		}
	}
	if closed && !l.role().IsClient() {
		for _, server := range l.w.Servers() {
			l.tell(server)
		}
	}
}

// Break breaks the links between two nodes, and both are told. They can connect again at once.
func (w *World) Break(a, b *Node) {
	w.logf("the links between %s and %s break", a, b)
	if !a.Up() || !b.Up() {
		return
	}
	for shard, l := range a.loops {
		for _, k := range l.links {
			if other, _ := k.other(l); other.Node == b {
				k.broke(l)
				k.broke(other)
			}
		}
		if !a.role().IsClient() && !b.role().IsClient() {
			l.tell(b)
			b.loops[shard].tell(a)
		}
	}
}

// screening is a client's message on its way to the core. It has a verdict once its check is done.
type screening struct{ verdict func() }

// screen keeps a link's messages in order. A frame's check takes as long as any job, so a slow node is slow at it.
func (k *link) screen(screener core.Screener, m wire.Message, receive func()) {
	l, s := k.server, new(screening)
	k.screening = append(k.screening, s)
	done := func() {
		s.verdict = receive
		if f, ok := m.(*wire.Frame); ok && !screener.Screen([]wire.Frame{*f})[0] {
			s.verdict = func() {
				l.log.Warn("hung up on a client")
				l.Hangup(k.peer())
				l.core.Disconnected(k.peer())
			}
		}
		for ; len(k.screening) > 0 && k.screening[0].verdict != nil; k.screening = k.screening[1:] {
			l.post(k.screening[0].verdict)
		}
	}
	if _, frame := m.(*wire.Frame); frame {
		l.Go(func() {}, done)
	} else {
		done()
	}
}
