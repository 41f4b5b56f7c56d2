package merkle

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockledger/lockledger/internal/sig"
)

// Hasher hashes leaves and nodes two at a time. Each SHA instruction waits for
// the one before it, so a second message in between costs next to nothing.
//
// Its methods copy their input at once, but may write a sum as late as Flush.
type Hasher struct {
	messages [2]padded
	waiting  *sig.Hash // for the sum of messages[0]
	blocks   int       // in that message
}

// padded is a message with SHA-256's padding: a one bit, zeros, and the length in eight bytes.
type padded [4 * sha256.BlockSize]byte

const leastPadding = 9

// Leaf sets sum to the hash of a leaf.
func (h *Hasher) Leaf(sum *sig.Hash, data []byte) {
	size := 1 + len(data)
	if !pairs || size+leastPadding > len(padded{}) {
		*sum = Leaf(data)
		return
	}
	m := h.next(size)
	m[0] = 0
	copy(m[1:], data)
	h.add(sum)
}

func (h *Hasher) node(sum, left, right *sig.Hash) {
	if !pairs {
		*sum = node(left, right)
		return
	}
	m := h.next(65)
	m[0], *(*sig.Hash)(m[1:]), *(*sig.Hash)(m[33:]) = 1, *left, *right
	h.add(sum)
}

// next returns the padding for a message, whose first size bytes the caller fills in.
func (h *Hasher) next(size int) *padded {
	blocks := (size + leastPadding + sha256.BlockSize - 1) / sha256.BlockSize
	if blocks != h.blocks {
		h.Flush()
		h.blocks = blocks
	}
	m, end := &h.messages[0], blocks*sha256.BlockSize
	if h.waiting != nil {
		m = &h.messages[1]
	}
	*(*[sha256.BlockSize]byte)(m[end-sha256.BlockSize:]) = [sha256.BlockSize]byte{}
	binary.BigEndian.PutUint64(m[size:], 1<<63)
	binary.BigEndian.PutUint64(m[end-8:], uint64(8*size))
	return m
}

func (h *Hasher) add(sum *sig.Hash) {
	if h.waiting == nil {
		h.waiting = sum
		return
	}
	sumPair(h.waiting, sum, &h.messages[0], &h.messages[1], h.blocks)
	h.waiting = nil
}

// Flush writes the sum that is still owed, if any.
func (h *Hasher) Flush() {
	if h.waiting != nil {
		sumPair(h.waiting, h.waiting, &h.messages[0], &h.messages[0], h.blocks)
		h.waiting = nil
	}
}

// above fills in the level above another, which it may overwrite from the start.
func (h *Hasher) above(above, level []sig.Hash) {
	for i := range len(level) / 2 {
		h.node(&above[i], &level[2*i], &level[2*i+1])
	}
	if len(level)%2 == 1 {
		above[len(level)/2] = level[len(level)-1]
	}
}

// Roots overwrites the leaves of several trees, each tree's first with its
// root, and uses trees up. Small ones have nodes to pair only with each other's.
func (h *Hasher) Roots(trees [][]sig.Hash) {
	for h.Flush(); len(trees) > 0; h.Flush() {
		taller := trees[:0]
		for _, level := range trees {
			if h.above(level, level); len(level) > 2 {
				taller = append(taller, level[:(len(level)+1)/2])
			}
		}
		trees = taller
	}
}
