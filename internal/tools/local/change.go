package local

import (
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file lets a running local cluster take on and lose nodes.

// Dir is the cluster's directory.
func (c *Cluster) Dir() string { return c.dir }

// Reserve makes the key of a node that is to join, and finds it an address.
func (c *Cluster) Reserve(name string) (cluster.Node, error) {
	host, _, _ := net.SplitHostPort(c.File.Coordinators[0].Address)
	addresses, err := freeAddresses(host, 1)
	if err != nil {
		return cluster.Node{}, err
	}
	key := sig.GenerateKey()
	return cluster.Node{Name: name, Key: key.Public(), Address: addresses[0]}, profiles.SaveKey(filepath.Join(c.dir, name), key)
}

// Join gives a reserved node its profile under an order. The caller starts it, and Close stops it.
func (c *Cluster) Join(entry cluster.Node, order *cluster.File, owner sig.Signer) (*Node, error) {
	n := newNode(c, order.ServerRole(entry.Key), entry)
	if n.Role == cluster.Witness {
		c.Witnesses = append(c.Witnesses, n)
	} else {
		c.Coordinators = append(c.Coordinators, n)
	}
	return n, profiles.Issue(order, n.dir, owner, n.Key, n.Role)
}

// own leaves out the nodes that have joined later, and run elsewhere.
func (c *Cluster) own(nodes []cluster.Node) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool {
		key, err := profiles.LoadKey(filepath.Join(c.dir, n.Name))
		if errors.Is(err, fs.ErrNotExist) {
			return c.File.OfSet(0).ServerRole(n.Key) != cluster.Witness
		}
		return err == nil && key.Public() != n.Key && c.File.NameOf(key.Public()) != ""
	})
}

// awaits reports whether a directory is that of a node which joins or moves by f, and so has f before it is in force.
func awaits(dir string, f *cluster.File) bool {
	key, err := profiles.LoadKey(dir)
	if err != nil || f.Previous == nil {
		return false
	}
	is, _ := f.Node(key.Public())
	was, _ := f.Previous.Node(key.Public())
	return is != was
}
