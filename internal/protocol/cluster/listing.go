package cluster

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Listing is one version of a cluster's first file, as its owner has signed it. Nodes that have different versions all read it alike.
type Listing struct {
	Canonical []byte
	Signature sig.Signature
}

// Listing is for a first file.
func (f *File) Listing() *Listing { return &Listing{f.appendRules(f.canonical()), f.Signature} }

// Code implements codec.Format.
func (l *Listing) Code(c *codec.Coder) {
	c.Bytes(&l.Canonical)
	c.Fixed(l.Signature[:])
}

// CoordinatorsIn returns the keys of a listing's coordinators, or none unless the owner of the first file f has signed it.
func (f *File) CoordinatorsIn(l *Listing) (keys []sig.PublicKey) {
	if !sig.Verify(f.Owner, f.firstDigest(l.Canonical), l.Signature) {
		return nil
	}
	var settings [4 + 2 + 32 + 8 + 8]byte
	var name, address string
	c := codec.Reader(l.Canonical)
	c.Fixed(settings[:])
	codec.List(&c, &keys, func(key *sig.PublicKey, c *codec.Coder) {
		c.String(&name)
		c.Fixed(key[:])
		c.String(&address)
	})
	return keys
}
