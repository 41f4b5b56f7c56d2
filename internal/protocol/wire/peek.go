package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// A peek reads a record's last committed value and draws no ticket, so it is in no record's chain. See journal/peek.md.

// Sight is the item that answers a Peek.
type Sight struct {
	Op      uint64
	Tag     Tag    // of the Peek, whose nonce may be zero
	Version uint64 // as callers see it
	// Home is set if a pin holds the record exclusively. The value is then out of date if that request has decided.
	Home *Ref
	Content
}

// Code implements codec.Format.
func (s *Sight) Code(c *codec.Coder) {
	s.codeHead(c)
	s.Content.Code(c)
}

func (s *Sight) codeHead(c *codec.Coder) {
	c.Tag(tagSight)
	codec.U64(c, &s.Op)
	c.Fixed(s.Tag[:])
	codec.U64(c, &s.Version)
	codec.Optional(c, &s.Home, (*Ref).Code)
}

// Hash is the sight's leaf.
func (s *Sight) Hash() sig.Hash { return s.hashWith(s.Content.Hash()) }

// hashWith binds the content by the hash that the record's entries have. So a replay neither reads nor hashes the value.
func (s *Sight) hashWith(content [32]byte) sig.Hash {
	var room [128]byte
	c := codec.Writer(room[:0])
	s.codeHead(&c)
	return sig.Sum(append(c.Rest(), content[:]...))
}

// Outlasts reports whether a sight has no pin that an earlier one had. It then stands, if both came after the call began.
func (s *Sight) Outlasts(earlier *Sight) bool {
	return s.Home == nil || earlier.Home == nil || *s.Home != *earlier.Home
}

// sizeOfSight is at least one, even if the sight is malformed.
func sizeOfSight(b []byte) int {
	c := codec.Reader(b)
	new(Sight).Code(&c)
	return max(len(b)-len(c.Rest()), 1)
}

// Sighted is the Answer of an Item that is a sight. No outcome has it.
const Sighted Answer = 0x81

// Sight returns the sight that a Sighted item is. Its value lies in the item's part.
func (it *Item) Sight() Sight { return readSight(it.Value) }

func readSight(checked []byte) (s Sight) {
	c := codec.Reader(checked)
	s.Code(&c)
	return s
}

// Sight adds a sight, given the hash of its content.
func (w *PartWriter) Sight(s *Sight, content [32]byte) {
	w.buf, w.leaves = codec.Append(w.buf, s), append(w.leaves, s.hashWith(content))
}

// PeekMagic starts a PeekProof, and names its format version.
const PeekMagic = "lockledger/2/peek\n"

// PeekProof shows an outsider a sight. Its header lacks the leader's signature, which the witnesses have checked.
type PeekProof struct {
	Cluster sig.Hash
	Sight
	Path merkle.WidePath // to the root of its part's items
	Place
}

// NewPeekProof takes a leaf that is a sight.
func NewPeekProof(cluster sig.Hash, l *Leaf, at Place) *PeekProof {
	at.Header.Signature = sig.Signature{}
	return &PeekProof{cluster, l.Sight(), l.Path.Decode(), at}
}

// Code implements codec.Format.
func (p *PeekProof) Code(c *codec.Coder) {
	magic := []byte(PeekMagic)
	c.Fixed(magic)
	c.Require(string(magic) == PeekMagic, "not a peek's proof of format 2")
	c.Fixed(p.Cluster[:])
	p.Sight.Code(c)
	CodeWidePath(c, &p.Path)
	p.Place.Code(c)
	c.Require(p.Header.Signature == sig.Signature{}, "a header with a signature")
}
