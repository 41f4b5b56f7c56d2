// Package cluster describes who belongs to a cluster: the file that the owner
// signs, and the keys and credentials of its members.
package cluster

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// File is the owner's description of a cluster. It is all that an outsider
// needs to check a proof.
type File struct {
	ID sig.Hash
	// Version rises whenever the owner signs a changed file.
	Version uint32
	// Incarnation rises with each restore and forms the high bits of tickets.
	Incarnation  uint16
	Owner        sig.PublicKey
	Coordinators []Node
	Shards       []Shard
	// Retention is how long, while the shard runs, a Once id is remembered.
	Retention time.Duration
	// Tolerance is how long after taking up a write a witness still countersigns batches without it.
	// It should be the round trip from the leader to the nearest f+1 witnesses, plus 2 ms.
	Tolerance time.Duration
	// Rules are the latest that the file's batches may have, or zero if it names none: see MaxRules.
	Rules uint16
	// Previous is the file that this one replaces, or nil in a cluster's first.
	Previous *File
	// Issuers are the former owners whose certificates for clients still count.
	Issuers []sig.PublicKey
	// Signature is the Owner's. Consent is the previous file's owner's, if that is another.
	Signature, Consent sig.Signature
	// Limits is for tests, and is neither signed nor saved. If set, it gives the
	// limits for what follows a batch, and must always answer alike for that batch.
	Limits func(shard uint16, tip uint64) Limits `json:"-"`
	// Hasty is likewise for tests. It lets a jump of the clocks count towards forgetting idle sessions.
	Hasty bool `json:"-"`

	newest *File    // see OfSet
	alone  bool     // see BeforeSets
	signed sig.Hash // the Digest, as of Sign or Parse
}

// Limits bound what one key takes in a shard. Package ledger has the real ones.
type Limits struct {
	Sessions, Tickets int
	Bytes             int // unread by all its sessions, or kept for their transfers
	Unread            int // by one session
	Silence           time.Duration
}

// The settings of a new cluster.
const (
	DefaultRetention = time.Hour
	DefaultTolerance = 3 * time.Millisecond
	OldTolerance     = 50 * time.Millisecond // the default of format 1
)

// New describes a new cluster, which its owner has yet to Sign. Each site
// lists its witnesses, over which the shards are dealt in turn.
func New(coordinators []Node, sites [][]Node, shards int) *File {
	f := &File{ID: NewID(), Version: 1, Rules: KnownRules, Coordinators: coordinators, Retention: DefaultRetention, Tolerance: DefaultTolerance}
	for s := range shards {
		var shard Shard
		for _, site := range sites {
			shard.Witnesses = append(shard.Witnesses, site[s%len(site)])
		}
		f.Shards = append(f.Shards, shard)
	}
	return f
}

// idMark is in the id of every cluster that never ran format 1. The id outlasts each version of the
// file, so it shows for good that a backup in that format, which nobody signed, is not of this cluster.
const (
	idMark   = "fmt-2+"
	idMarkAt = 10
)

// NewID returns an id that is random, but for its mark in the first half.
func NewID() (id sig.Hash) {
	rand.Read(id[:])
	copy(id[idMarkAt:], idMark)
	return id
}

// MadeInFormat1 reports whether the cluster is older than format 2.
func (f *File) MadeInFormat1() bool { return string(f.ID[idMarkAt:][:len(idMark)]) != idMark }

// Node is one server process.
type Node struct {
	Name    string        `json:"name"`
	Key     sig.PublicKey `json:"key"`
	Address string        `json:"address"`
}

// Shard lists the 2f+1 witnesses of one log, one from each site.
type Shard struct {
	Witnesses []Node `json:"witnesses"`
}

// Quorum is f+1, the number of witnesses in a certificate.
func (s *Shard) Quorum() int { return len(s.Witnesses)/2 + 1 }

// Witness returns the position of the witness with this key, or -1.
func (s *Shard) Witness(key sig.PublicKey) int { return position(s.Witnesses, key) }

// Coordinator returns the position of the coordinator with this key, or -1.
func (f *File) Coordinator(key sig.PublicKey) int { return position(f.Coordinators, key) }

func position(nodes []Node, key sig.PublicKey) int {
	for i := range nodes {
		if nodes[i].Key == key {
			return i
		}
	}
	return -1
}

// Witnesses lists each witness once, however many shards it serves.
func (f *File) Witnesses() []Node {
	var all []Node
	for _, shard := range f.Shards {
		for _, w := range shard.Witnesses {
			if !slices.Contains(all, w) {
				all = append(all, w)
			}
		}
	}
	return all
}

// Nodes lists the witnesses and then the coordinators.
func (f *File) Nodes() []Node { return append(f.Witnesses(), f.Coordinators...) }

// Node returns the server with this key.
func (f *File) Node(key sig.PublicKey) (Node, bool) {
	nodes := f.Nodes()
	if i := position(nodes, key); i >= 0 {
		return nodes[i], true
	}
	return Node{}, false
}

// WithAddresses returns a copy of f, to be signed again, in which each node
// has the address that is given for it.
func (f *File) WithAddresses(address func(Node) string) *File {
	moved := make(map[sig.PublicKey]string)
	for _, n := range f.Nodes() {
		moved[n.Key] = address(n)
	}
	move := func(nodes []Node) []Node {
		nodes = slices.Clone(nodes)
		for i := range nodes {
			nodes[i].Address = moved[nodes[i].Key]
		}
		return nodes
	}
	c := *f
	c.Coordinators, c.Shards = move(f.Coordinators), nil
	for _, shard := range f.Shards {
		c.Shards = append(c.Shards, Shard{Witnesses: move(shard.Witnesses)})
	}
	return &c
}

// Remembers is the Retention, cut to a century so that a time can be added to it.
func (f *File) Remembers() time.Duration { return min(f.Retention, 100*365*24*time.Hour) }
