// Package merkle builds and checks trees over SHA-256: those of RFC 6962, and wide ones.
package merkle

import (
	"crypto/sha256"
	"hash"
	"math/bits"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// Leaf returns the hash of a leaf.
func Leaf(data []byte) sig.Hash {
	var small [192]byte
	if len(data) < len(small) {
		return sig.Sum(append(small[:1], data...))
	}
	h := NewLeaf()
	h.Write(data)
	return sig.Hash(h.Sum(nil))
}

// NewLeaf is Leaf for data that comes in pieces.
func NewLeaf() hash.Hash {
	h := sha256.New()
	h.Write([]byte{0})
	return h
}

func node(left, right *sig.Hash) sig.Hash {
	b := [65]byte{1}
	*(*sig.Hash)(b[1:]), *(*sig.Hash)(b[33:]) = *left, *right
	return sig.Sum(b[:])
}

// Tree keeps every level of a tree, leaves first, so that paths cost no hashing.
type Tree struct {
	hashes []sig.Hash
	size   int
}

// Room is the capacity with which a slice of n leaves does not grow in New.
func Room(n int) int { return 2*n + bits.Len(uint(n)) }

// New builds the tree over leaf hashes. It appends to the slice and keeps it.
func New(leaves []sig.Hash) Tree {
	t := Tree{leaves, len(leaves)}
	for start, n := 0, t.size; n > 1; start, n = start+n, (n+1)/2 {
		for i := start; i+1 < start+n; i += 2 {
			t.hashes = append(t.hashes, node(&t.hashes[i], &t.hashes[i+1]))
		}
		if n%2 == 1 {
			t.hashes = append(t.hashes, t.hashes[start+n-1])
		}
	}
	return t
}

// Root returns the tree's head.
func (t Tree) Root() sig.Hash {
	if t.size == 0 {
		return sig.Sum(nil)
	}
	return t.hashes[len(t.hashes)-1]
}

// Path shows that a leaf is in a tree. It gives each sibling's side in place
// of an index and a size, of which several would fit the same siblings.
type Path []Sibling

// Sibling is one hash on a Path, from the leaf upwards.
type Sibling struct {
	Left bool
	Hash sig.Hash
}

// Path returns the path of the ith leaf.
func (t Tree) Path(i int) Path {
	if t.size <= 1 {
		return nil
	}
	p := make(Path, 0, bits.Len(uint(t.size-1)))
	for start, n := 0, t.size; n > 1; start, n, i = start+n, (n+1)/2, i/2 {
		if i^1 < n {
			p = append(p, Sibling{i%2 == 1, t.hashes[start+(i^1)]})
		}
	}
	return p
}

// Root returns the head of the tree in which p leads from the leaf hash.
func (p Path) Root(leaf sig.Hash) sig.Hash {
	for i := range p {
		if p[i].Left {
			leaf = node(&p[i].Hash, &leaf)
		} else {
			leaf = node(&leaf, &p[i].Hash)
		}
	}
	return leaf
}

// Compare orders the leaves of two paths in one tree, from the left.
func (p Path) Compare(o Path) int {
	for i, j := len(p)-1, len(o)-1; i >= 0 && j >= 0; i, j = i-1, j-1 {
		if p[i].Left && !o[j].Left {
			return 1
		} else if o[j].Left && !p[i].Left {
			return -1
		}
	}
	return 0
}
