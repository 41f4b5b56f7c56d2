package wire

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/codec"
	"github.com/lockledger/lockledger/internal/merkle"
	"github.com/lockledger/lockledger/internal/sig"
)

// A part is all that one batch has for one session: a Stamp, then its entries
// and outcomes, which are the leaves of the part's tree. A grant is followed by
// its predecessor (the record's previous Link) and by the value, unless the
// part's previous grant had the same value hash.

// Part is a parsed part.
type Part struct {
	Stamp
	Entries []Item      // the items, less the outcomes
	Tree    merkle.Tree // the ith item is leaf i+1

	// Outcomes stay encoded: an Item is 35 times their size, and a liar may send millions.
	outcomes []outcomes
	leaves   []sig.Hash
}

// outcomes is a run of them, and the number of entries before it.
type outcomes struct {
	after   int
	encoded []byte
}

// Item is an entry or, if Answer is set, an outcome of operation Op.
type Item struct {
	Entry
	Answer      Answer
	Predecessor Link   // of a grant
	Value       []byte // of a grant
}

// Encoded is an item on its way into a part.
type Encoded struct {
	Leaf  sig.Hash
	bytes []byte // the leaf and, for a grant, its predecessor
	value []byte // of a grant, with its length
}

// valueHash is the one in an encoded entry's summary.
func (e *Encoded) valueHash() []byte { return e.bytes[66:98] }

// Encoder encodes and hashes items. They are valid until Reset.
type Encoder struct {
	buf       []byte
	lastGrant Encoded
}

// Reset frees the encoder's memory for new items.
func (e *Encoder) Reset() {
	if *e = (Encoder{buf: e.buf[:0]}); cap(e.buf) > 4<<20 {
		e.buf = nil
	}
}

// Entry encodes an entry. Only a grant uses predecessor and value.
func (e *Encoder) Entry(l *Link, name []byte, predecessor *Link, value []byte) Encoded {
	start := len(e.buf)
	e.buf = l.Append(e.buf, name)
	item := Encoded{Leaf: merkle.Leaf(e.buf[start:]), bytes: e.buf[start:]}
	if l.Kind.Grants() {
		e.buf = predecessor.appendFixed(e.buf)
		item.bytes, start = e.buf[start:], len(e.buf)
		// A write may free thousands of readers, who need only one copy.
		if item.value = e.lastGrant.value; !item.sameValue(&e.lastGrant) {
			e.buf = append(be.AppendUint32(e.buf, uint32(len(value))), value...)
			item.value = e.buf[start:]
		}
		e.lastGrant = item
	}
	return item
}

func (e *Encoded) sameValue(grant *Encoded) bool {
	return grant.value != nil && bytes.Equal(e.valueHash(), grant.valueHash())
}

// Outcome encodes an outcome.
func (e *Encoder) Outcome(op uint64, a Answer) Encoded {
	start := len(e.buf)
	e.buf = codec.Append(e.buf, &Outcome{op, a})
	return Encoded{Leaf: merkle.Leaf(e.buf[start:]), bytes: e.buf[start:]}
}

// PartWriter builds one part after another.
type PartWriter struct {
	items  []*Encoded
	size   int
	leaves []sig.Hash
}

// Add adds an item, which must not change before End.
func (w *PartWriter) Add(item *Encoded) {
	w.items = append(w.items, item)
	w.size += len(item.bytes) + len(item.value)
}

// Size is an upper bound on the items added so far.
func (w *PartWriter) Size() int { return w.size }

// End returns the part and its root.
func (w *PartWriter) End(s *Stamp) ([]byte, sig.Hash) {
	part := codec.Append(make([]byte, 0, StampSize+min(w.size, 1<<20)), s)
	w.leaves = append(slices.Grow(w.leaves[:0], merkle.Room(1+len(w.items))), merkle.Leaf(part))
	lastGrant := new(Encoded)
	for _, item := range w.items {
		part, w.leaves = append(part, item.bytes...), append(w.leaves, item.Leaf)
		if item.value != nil {
			if !item.sameValue(lastGrant) {
				part = append(part, item.value...)
			}
			lastGrant = item
		}
	}
	clear(w.items)
	w.items, w.size = w.items[:0], 0
	return part, merkle.New(w.leaves).Root()
}

// ParsePart parses and hashes a part. The result keeps references into b.
func ParsePart(b []byte) (*Part, error) {
	p := new(Part)
	if err := p.Parse(b); err != nil {
		return nil, err
	}
	return p, nil
}

// Parse is ParsePart in the memory of the part that p was before.
func (p *Part) Parse(b []byte) error {
	p.Entries, p.outcomes, p.leaves = p.Entries[:0], p.outcomes[:0], p.leaves[:0]
	if err := codec.Decode(b, (*partReader)(p)); err != nil {
		return fmt.Errorf("part: %w", err)
	}
	if len(p.outcomes) > 0 {
		p.leaves = p.withOutcomes(p.leaves)
	}
	p.leaves = slices.Grow(p.leaves, merkle.Room(len(p.leaves))-len(p.leaves))
	p.Tree = merkle.New(p.leaves)
	return nil
}

// withOutcomes puts the outcomes' leaves among those of the stamp and the
// entries. Only now is their number known, so their room is made once.
func (p *Part) withOutcomes(others []sig.Hash) []sig.Hash {
	n := len(others)
	for _, run := range p.outcomes {
		n += len(run.encoded) / outcomeSize
	}
	leaves := append(make([]sig.Hash, 0, merkle.Room(n)), others[0])
	for entry, outcome := range p.inOrder {
		if entry != nil {
			others = others[1:]
			leaves = append(leaves, others[0])
		} else {
			leaves = append(leaves, merkle.Leaf(outcome))
		}
	}
	return leaves
}

// inOrder yields each item, as either an entry or an encoded outcome.
func (p *Part) inOrder(yield func(entry *Item, outcome []byte) bool) {
	runs := p.outcomes
	for i := 0; ; i++ {
		if len(runs) > 0 && runs[0].after == i {
			for outcome := range slices.Chunk(runs[0].encoded, outcomeSize) {
				if !yield(nil, outcome) {
					return
				}
			}
			runs = runs[1:]
		}
		if i == len(p.Entries) || !yield(&p.Entries[i], nil) {
			return
		}
	}
}

// All yields the items with their positions. An outcome lasts until the next.
func (p *Part) All(yield func(int, *Item) bool) {
	var outcome *Item
	i := 0
	for it, encoded := range p.inOrder {
		if it == nil {
			if outcome == nil {
				outcome = new(Item)
			}
			var o Outcome
			_ = codec.Decode(encoded, &o) // as Parse has
			it = outcome
			it.Session, it.Op, it.Answer = p.Session, o.Op, o.Answer
		}
		if !yield(i, it) {
			return
		}
		i++
	}
}

// Items returns a copy of all the items. It is for parts of a known, honest origin.
func (p *Part) Items() (items []Item) {
	for _, it := range p.All {
		items = append(items, *it)
	}
	return items
}

type partReader Part

func (r *partReader) Code(c *codec.Coder) {
	leaf := func(start []byte) { r.leaves = append(r.leaves, merkle.Leaf(start[:len(start)-len(c.Rest())])) }
	start := c.Rest()
	r.Stamp.Code(c)
	leaf(start)
	lastGrant := -1
	for start = c.Rest(); len(start) > 0; start = c.Rest() {
		if start[0] == tagOutcome {
			for o := (Outcome{}); len(c.Rest()) > 0 && c.Rest()[0] == tagOutcome; {
				o.Code(c)
			}
			r.outcomes = append(r.outcomes, outcomes{len(r.Entries), start[:len(start)-len(c.Rest())]})
			continue
		}
		r.Entries = append(r.Entries, Item{})
		it := &r.Entries[len(r.Entries)-1]
		it.Code(c)
		if leaf(start); !it.Kind.Grants() {
			continue
		}
		it.Predecessor.Code(c)
		if lastGrant >= 0 && r.Entries[lastGrant].After.Value == it.After.Value {
			it.Value = r.Entries[lastGrant].Value
		} else {
			c.Bytes(&it.Value)
		}
		lastGrant = len(r.Entries) - 1
	}
}
