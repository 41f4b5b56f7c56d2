package core

import (
	"crypto/x509"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// NotServing starts the Problem in the response of a node that has no seat in its shard. Another node may well answer.
const NotServing = "not serving: "

// Roster says which server each Peer of one shard stands for. It must not change once an Env has it.
type Roster struct {
	// File decides which clients are admitted.
	File *cluster.File
	// Witnesses and Coordinators start with the file's own, in its order. Those
	// that an order brings, and those that a change has removed, may follow.
	Witnesses, Coordinators []cluster.Node
	// Counterparts has, for each shard, the witness at this node's site. Only a witness has any.
	Counterparts []cluster.Node
	// Abroad lists the witnesses of all shards that may send here.
	Abroad []cluster.Node
	// Dismissed lists the coordinators that are revoked or removed. Their batches are thrown away unread.
	Dismissed []sig.PublicKey

	added []*cluster.File
}

// NewRoster returns the roster of one cluster file, as the member with this key sees it.
func NewRoster(file *cluster.File, shard uint16, self sig.PublicKey) *Roster {
	r := &Roster{File: file}
	r.Add(file, shard, self)
	return r
}

// Add appends the servers of another file. Those that the roster has keep their numbers and addresses.
func (r *Roster) Add(file *cluster.File, shard uint16, self sig.PublicKey) {
	add := func(list *[]cluster.Node, nodes []cluster.Node) {
		for _, n := range nodes {
			if find(*list, n.Key) < 0 {
				*list = append(*list, n)
			}
		}
	}
	r.added = append(r.added, file)
	add(&r.Witnesses, file.Shards[shard].Witnesses)
	add(&r.Coordinators, file.Coordinators)
	site := file.Shards[shard].Witness(self)
	if site < 0 {
		return
	}
	add(&r.Abroad, file.Witnesses())
	for _, other := range file.Shards[len(r.Counterparts):] {
		r.Counterparts = append(r.Counterparts, other.Witnesses[site])
	}
}

// Admit checks a certificate. A client's must pass under File, and a server's under any file that has been added.
// A server's key alone would not do, since a restored cluster may have the keys of the one that it replaces.
func (r *Roster) Admit(cert *x509.Certificate) error {
	_, err := r.File.Admit(cert)
	if err != nil && slices.ContainsFunc(r.added, func(f *cluster.File) bool {
		if f == r.File {
			return false
		}
		c, err := f.Admit(cert)
		return err == nil && !c.Role.IsClient()
	}) {
		return nil
	}
	return err
}

// AdmitsAs reports whether Admit is sure to give the same answers for both rosters.
func (r *Roster) AdmitsAs(other *Roster) bool {
	same := func(a, b *cluster.File) bool { return a.Signature == b.Signature }
	return same(r.File, other.File) && slices.EqualFunc(r.added, other.added, same)
}

// Node returns the server to which a message for p goes.
func (r *Roster) Node(p Peer) (cluster.Node, bool) {
	var nodes []cluster.Node
	switch p.Role {
	case cluster.Witness:
		nodes = r.Witnesses
	case cluster.Coordinator:
		nodes = r.Coordinators
	case Abroad:
		nodes = r.Counterparts
	}
	if p.N < 0 || p.N >= len(nodes) {
		return cluster.Node{}, false
	}
	return nodes[p.N], true
}

// Peer returns the peer that the server with this key is.
func (r *Roster) Peer(key sig.PublicKey) (Peer, bool) {
	if n := find(r.Witnesses, key); n >= 0 {
		return Witness(n), true
	}
	if n := find(r.Coordinators, key); n >= 0 {
		return Coordinator(n), true
	}
	return Peer{Role: Abroad}, find(r.Abroad, key) >= 0
}

func find(nodes []cluster.Node, key sig.PublicKey) int {
	return slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Key == key })
}
