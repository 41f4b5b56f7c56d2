package sim

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file does what the owner, the operator and the sites do in a change of the cluster file.

// A real node looks this often whether to replace the file beside its key.
const fenceEvery = time.Second

// Server returns the nth witness or coordinator of the fixture, or nil if it has never been set up.
func (w *World) Server(role cluster.Role, n int) *Node { return w.servers[w.Node(role, n).Key] }

// Members returns the shard's core as package members sees it, or nil if the process is down.
func (n *Node) Members(shard uint16) *members.Core { return members.Of(n.Core(shard)) }

// Prepare starts each newcomer of an order, at the order's address and with the order beside its key. It returns them.
func (w *World) Prepare(order *cluster.Fixture) (newcomers []*Node) {
	w.orders[order.File.Digest()] = order
	for _, node := range order.File.Nodes() {
		n := w.servers[node.Key]
		if _, stays := order.File.Previous.Node(node.Key); stays {
			continue
		} else if n == nil {
			member := order.Server(node)
			n = w.newServer(member, len(slices.DeleteFunc(w.Servers(), func(n *Node) bool { return n.role() != member.Credential.Role })))
		}
		n.Kill()
		n.Member, n.Addresses = order.Server(node), []string{node.Address}
		n.Start()
		newcomers = append(newcomers, n)
	}
	return newcomers
}

// HandIn gives a witness an order, as an operator would. Refused is told why the witness does not take it, if so.
func (n *Node) HandIn(order *cluster.File, refused func(error)) {
	text, err := order.Marshal()
	if err != nil {
		n.w.Failf("version %d of the cluster file: %w", order.Version, err)
	}
	n.Do(0, func() {
		if err := n.Members(0).HandIn(text); err != nil {
			n.w.logf("%s refuses version %d: %v", n, order.Version, err)
			refused(err)
		}
	})
}

// FileOf returns the file that the shard's last certified stop names, whether or not any node knows that.
func (w *World) FileOf(shard uint16) *cluster.File { return w.audit.shards[shard].fixture.File }

// nodesOf returns the servers that a file lists.
func (w *World) nodesOf(listed []cluster.Node) (nodes []*Node) {
	for _, node := range listed {
		nodes = append(nodes, w.servers[node.Key])
	}
	return nodes
}

// handedOver moves the World's own file, witnesses and coordinators on, once every shard has the same file.
func (w *World) handedOver() {
	first := w.audit.shards[0].fixture
	if !slices.ContainsFunc(w.audit.shards, func(s shardAudit) bool { return s.fixture != first }) {
		w.Fixture, w.Witnesses, w.Coordinators = first, w.nodesOf(first.File.Shards[0].Witnesses), w.nodesOf(first.File.Coordinators)
	}
}

// fenceSoon has a server look at the file beside its key and try new addresses, as a real one does from time to time.
func (l *loop) fenceSoon() {
	if l.fenceDue || len(l.w.orders) == 0 || members.Of(l.core) == nil {
		return
	}
	l.fenceDue = true
	l.after(l.w.upTo(fenceEvery), func() {
		var working []*cluster.File
		reached := map[uint16]*cluster.File{}
		for shard := range uint16(l.w.Shards) {
			working = append(working, l.Members(shard).Working())
			reached[shard] = l.Members(shard).File()
		}
		l.post(func() { members.Of(l.core).Beside(reached) })
		own := members.Of(l.core)
		for _, n := range own.Untried() {
			if slices.Contains(l.w.servers[n.Key].Addresses, n.Address) {
				own.Reached(n)
			}
		}
		if f := members.Fence(l.Member.File, working); f != nil {
			l.w.logf("%s puts version %d beside its key", l.Node, f.Version)
			l.Member = new(*l.Member)
			l.Member.File = f
		}
		l.fenceDue = false
	})
}

// Fenced reports whether the file beside a server's key no longer lists it, so that it cannot start.
func (n *Node) Fenced() bool { return !n.role().IsClient() && n.Member.File.ServerRole(n.key()) == 0 }
