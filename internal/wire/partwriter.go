package wire

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/codec"
	"github.com/lockledger/lockledger/internal/merkle"
	"github.com/lockledger/lockledger/internal/sig"
)

// PartWriter builds one part after another, each from Begin to End. All hashing
// is left to End, so that a batch's parts can be hashed side by side.
type PartWriter struct {
	buf     []byte
	spans   []span // the leaves' bytes
	leaves  []sig.Hash
	granted bool
	value   [32]byte // hash in the last grant
}

type span struct{ start, end int }

// Begin starts a part.
func (w *PartWriter) Begin() {
	w.buf, w.spans, w.granted = w.buf[:0], w.spans[:0], false
	w.leaf(StampSize)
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

// leaf adds one, and returns an empty slice with room for its n bytes.
func (w *PartWriter) leaf(n int) []byte {
	w.spans = append(w.spans, span{len(w.buf), len(w.buf) + n})
	return w.extend(n)[:0]
}

// Entry adds an entry, and returns its leaf's number. Only a grant uses predecessor and value.
func (w *PartWriter) Entry(l *Link, name []byte, predecessor *Link, value []byte) int {
	leaf := len(w.spans)
	l.Append(w.leaf(LinkSize+4+len(name)), name)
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
	codec.Append(w.leaf(outcomeSize), &Outcome{op, a})
}

// Size is the length of the part so far.
func (w *PartWriter) Size() int { return len(w.buf) }

// Room is about how much memory the writer keeps for its next part.
func (w *PartWriter) Room() int { return cap(w.buf) + cap(w.leaves)*len(sig.Hash{}) }

// End returns the part and its root.
func (w *PartWriter) End(s *Stamp) (part []byte, root sig.Hash) {
	c := codec.Writer(w.buf[:0])
	s.Code(&c)
	w.leaves = slices.Grow(w.leaves[:0], merkle.Room(len(w.spans)))
	for _, at := range w.spans {
		w.leaves = append(w.leaves, merkle.Leaf(w.buf[at.start:at.end]))
	}
	return bytes.Clone(w.buf), merkle.New(w.leaves).Root()
}

// Hash returns a leaf's hash, from End until Begin.
func (w *PartWriter) Hash(leaf int) sig.Hash { return w.leaves[leaf] }
