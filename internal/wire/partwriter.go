package wire

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/codec"
	"github.com/lockledger/lockledger/internal/merkle"
	"github.com/lockledger/lockledger/internal/sig"
)

// PartWriter builds one part after another, each from Begin to End. All writers
// of a batch share a Hasher, so that their hashes can be paired.
type PartWriter struct {
	hasher  *merkle.Hasher
	buf     []byte
	leaves  []sig.Hash
	granted bool
	value   [32]byte // hash in the last grant
}

// Begin starts a part.
func (w *PartWriter) Begin(h *merkle.Hasher) {
	w.hasher, w.buf, w.leaves, w.granted = h, w.buf[:0], w.leaves[:0], false
	w.extend(StampSize)
	w.leaf()
}

// extend returns n more bytes. It doubles where append would add a quarter.
func (w *PartWriter) extend(n int) []byte {
	start := len(w.buf)
	if start+n > cap(w.buf) {
		w.buf = slices.Grow(w.buf, max(n, start))
	}
	w.buf = w.buf[:start+n]
	return w.buf[start:]
}

func (w *PartWriter) leaf() *sig.Hash {
	if len(w.leaves) == cap(w.leaves) {
		w.hasher.Flush() // or it might write to where the leaves were
	}
	w.leaves = append(w.leaves, sig.Hash{})
	return &w.leaves[len(w.leaves)-1]
}

// Entry adds an entry, and returns where its hash is once the Hasher has been
// flushed. Only a grant uses predecessor and value.
func (w *PartWriter) Entry(l *Link, name []byte, predecessor *Link, value []byte) *sig.Hash {
	leaf := w.leaf()
	w.hasher.Leaf(leaf, l.Append(w.extend(LinkSize + 4 + len(name))[:0], name))
	if !l.Kind.Grants() {
		return leaf
	}
	predecessor.Put((*[LinkSize]byte)(w.extend(LinkSize)))
	if !w.granted || w.value != l.After.Value {
		b := w.extend(4 + len(value))
		be.PutUint32(b, uint32(len(value)))
		copy(b[4:], value)
		w.granted, w.value = true, l.After.Value
	}
	return leaf
}

// Outcome adds an outcome.
func (w *PartWriter) Outcome(op uint64, a Answer) {
	w.hasher.Leaf(w.leaf(), codec.Append(w.extend(outcomeSize)[:0], &Outcome{op, a}))
}

// Size is the length of the part so far.
func (w *PartWriter) Size() int { return len(w.buf) }

// Room is about how much memory the writer keeps for its next part.
func (w *PartWriter) Room() int { return cap(w.buf) + cap(w.leaves)*len(sig.Hash{}) }

// End returns the part and its leaves. Those are for the Hasher's Roots, and last until Begin.
func (w *PartWriter) End(s *Stamp) (part []byte, leaves []sig.Hash) {
	c := codec.Writer(w.buf[:0])
	s.Code(&c)
	w.hasher.Leaf(&w.leaves[0], c.Rest())
	return bytes.Clone(w.buf), w.leaves
}
