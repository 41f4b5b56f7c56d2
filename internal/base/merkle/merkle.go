// Package merkle builds and checks trees over SHA-256: those of RFC 6962, and wide ones.
package merkle

import (
	"crypto/sha256"
	"hash"
	"math/bits"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// The first byte of what is hashed says what it is.
const (
	tagLeaf  = 0
	tagNode  = 1
	tagGroup = 2
)

// hashers serve the functions that are not given one.
var hashers = sync.Pool{New: func() any { return new(sig.Hasher) }}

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

// AddLeaf is Leaf in a Hasher. It returns room for the data.
func AddLeaf(h *sig.Hasher, leaf *sig.Hash, length int) []byte {
	room := h.Add(leaf, 1+length)
	room[0] = tagLeaf
	return room[1:]
}

// NewLeaf is Leaf for data that comes in pieces.
func NewLeaf() hash.Hash {
	h := sha256.New()
	h.Write([]byte{tagLeaf})
	return h
}

func node(left, right *sig.Hash) sig.Hash {
	var b [1 + 2*sha256.Size]byte
	join(b[:], tagNode, []sig.Hash{*left, *right})
	return sig.Sum(b[:])
}

// join writes what is hashed for a node over some children, into room of that length.
func join(room []byte, tag byte, children []sig.Hash) {
	room[0] = tag
	room = room[1:]
	for i := range children {
		(*sig.Hash)(room).Set(&children[i])
		room = room[sha256.Size:]
	}
}

// addLevel has h work out the nodes above a level, into memory that may be the level's own. A lone child stands for itself.
func addLevel(h *sig.Hasher, into, level []sig.Hash, tag byte, width int) []sig.Hash {
	n := 0
	for ; len(level) > 1; n++ {
		children := level[:min(width, len(level))]
		join(h.Add(&into[n], 1+len(children)*sha256.Size), tag, children)
		level = level[len(children):]
	}
	return into[:n+copy(into[n:], level)]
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
	if t.size <= 1 {
		return t
	}
	h, _ := hashers.Get().(*sig.Hasher)
	defer hashers.Put(h)
	t.hashes = slices.Grow(leaves, Room(t.size)-t.size)
	for level := leaves; len(level) > 1; h.Flush() {
		level = addLevel(h, t.hashes[len(t.hashes):cap(t.hashes)], level, tagNode, 2)
		t.hashes = t.hashes[:len(t.hashes)+len(level)]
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
	return t.appendPath(make(Path, 0, bits.Len(uint(t.size-1))), i)
}

func (t Tree) appendPath(p Path, i int) Path {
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
