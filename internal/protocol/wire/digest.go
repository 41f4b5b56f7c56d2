package wire

import (
	hashes "hash"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
)

var scratch = sync.Pool{New: func() any { return new([]byte) }}

var writers = sync.Pool{New: func() any { return new(codec.Coder) }}

// hash encodes into a reused buffer, since the bytes are needed only to hash them.
func hash(f codec.Func, sum func([]byte) sig.Hash) sig.Hash {
	c, _ := writers.Get().(*codec.Coder)
	defer writers.Put(c)
	*c = codec.Writer(c.Rest()[:0])
	f(c)
	return sum(c.Rest())
}

// hashPieces copies none of the pieces that may be long.
func hashPieces(f codec.Func, h hashes.Hash) sig.Hash {
	b, _ := scratch.Get().(*[]byte)
	defer scratch.Put(b)
	*b = codec.Stream(*b, f, func(piece []byte) { h.Write(piece) })
	return sig.Hash(h.Sum((*b)[:0]))
}

func digest(d sig.Domain, cluster sig.Hash, f codec.Func) sig.Hash {
	return hash(f, func(b []byte) sig.Hash { return sig.Digest(d, cluster, b) })
}

const maxPath = 32

// CodePath codes a Merkle path.
func CodePath(c *codec.Coder, p *merkle.Path) {
	if c.Reading() {
		*p = nil
	}
	codePathIn(c, p)
}

// CodeWidePath codes a path in a wide tree.
func CodeWidePath(c *codec.Coder, p *merkle.WidePath) {
	if c.Reading() {
		*p = merkle.WidePath{}
	}
	codeWidePathIn(c, p)
}

// codePathIn reads into the room that p has.
func codePathIn(c *codec.Coder, p *merkle.Path) {
	n := uint32(len(*p))
	codec.U32(c, &n)
	if c.Require(n <= maxPath, "path too long"); c.Reading() && c.Err() == nil {
		*p = slices.Grow((*p)[:0], int(n))[:n]
	}
	for i := range *p {
		c.Bool(&(*p)[i].Left)
		c.Fixed((*p)[i].Hash[:])
	}
}

func codeWidePathIn(c *codec.Coder, p *merkle.WidePath) {
	n := uint8(len(p.Siblings))
	codec.U8(c, &p.Before)
	codec.U8(c, &n)
	c.Require(p.Before <= n && n < merkle.Width, "not a group of leaves")
	if c.Reading() && c.Err() == nil {
		p.Siblings = slices.Grow(p.Siblings[:0], int(n))[:n]
	}
	for i := range p.Siblings {
		c.Fixed(p.Siblings[i][:])
	}
	codePathIn(c, &p.Above)
}
