package sim

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
)

// This file says which node each of a core's peers is.

// SetRoster implements core.Env.
func (l *loop) SetRoster(r *core.Roster) {
	l.roster = r
	for _, k := range l.links {
		if _, listed := l.peerOf(k.server.Node); l == k.client && !listed {
			k.close(l)
		}
	}
}

func (n *Node) key() sig.PublicKey { return n.Member.Credential.Key }

// server returns the node that a core means by p.
func (l *loop) server(p core.Peer) *Node {
	if p.Role == core.Via {
		return l.w.Gateways[p.N]
	}
	node, _ := l.roster.Node(p)
	return l.w.servers[node.Key]
}

// peerOf returns how a core knows a server, if it does.
func (l *loop) peerOf(server *Node) (core.Peer, bool) {
	if server.isGateway() {
		return server.Peer(), true
	}
	return l.roster.Peer(server.key())
}

// finds reports whether a server listens at the address that a core has for it.
func (l *loop) finds(p core.Peer) bool {
	node, _ := l.roster.Node(p)
	return p.Role == core.Via || slices.Contains(l.server(p).Addresses, node.Address)
}

// Servers lists every witness and coordinator that has been set up, whether or not it is a member now.
func (w *World) Servers() []*Node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *Node) bool { return n.role().IsClient() })
}
