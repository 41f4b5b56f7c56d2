// Package feed is the format of the change feed: what one shard's batches have changed, and the cursors
// that name a place among the changes of all shards. Nothing in it is signed, since it is a witness's word.
package feed

import (
	"encoding/binary"
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Batch is what one certified batch has changed.
type Batch struct {
	Mark
	// Cites are the batches of other shards that it depends on. A worker can cite one that does not exist.
	Cites []Cite
	Steps []Step
}

// Code implements codec.Format.
func (b *Batch) Code(c *codec.Coder) {
	b.Mark.Code(c)
	codec.List(c, &b.Cites, (*Cite).Code)
	codec.List(c, &b.Steps, (*Step).Code)
}

// Cite is a batch of another shard.
type Cite struct {
	Shard uint16
	Mark
}

// Code implements codec.Format.
func (x *Cite) Code(c *codec.Coder) {
	codec.U16(c, &x.Shard)
	x.Mark.Code(c)
}

// Kind says what a Step is. All but Commit are steps of a transfer across shards.
type Kind uint8

// The kinds of step.
const (
	Commit    Kind = iota // a request has committed. If it is a transfer's home, it has Legs
	Pinned                // a pin has been granted. Its Writes have only the names that it may write
	Unpinned              // a pin has ended, with its Writes if it had any
	Forgotten             // a home no longer remembers its Legs
)

// isPiece is added to the kind in the encoding of a piece.
const isPiece = 0x80

// Step is one thing that a batch has done. Each record's writes come in order.
type Step struct {
	// Number counts the batch's steps from 1. It is the same on every witness and under every prefix.
	Number uint32
	// PieceOf, unless it is zero, is the number of the step that this is a piece of, and Number then counts pieces.
	// Only a witness's pages have those; see Draft.Sections and Joiner.
	PieceOf uint32
	Kind    Kind
	Key     sig.PublicKey // of the client; it is left out if there are no Writes
	Legs    []Leg         // a pin's step has one, its own
	Writes  Writes
}

// Code implements codec.Format.
func (s *Step) Code(c *codec.Coder) {
	codec.U32(c, &s.Number)
	kind := s.Kind
	if s.PieceOf != 0 {
		kind |= isPiece
	}
	if codec.U8(c, &kind); kind&isPiece != 0 {
		codec.U32(c, &s.PieceOf)
		c.Require(s.PieceOf != 0, "a piece of no step")
	}
	if c.Reading() {
		s.Kind = kind &^ isPiece
	}
	codec.List(c, &s.Legs, (*Leg).Code)
	c.Require(s.Kind == Commit || s.Kind == Forgotten || s.Kind < Forgotten && len(s.Legs) == 1, "not a step")
	if c.Bytes((*[]byte)(&s.Writes)); len(s.Writes) > 0 {
		c.Fixed(s.Key[:])
	}
}

// Leg ties a transfer's commit at home to one of its pins.
type Leg struct {
	ID     Digest // of the home and the pin
	Writes Digest // of what the home has decided, or the pin has written; zero in other steps
}

// Code implements codec.Format.
func (l *Leg) Code(c *codec.Coder) {
	c.Fixed(l.ID[:])
	c.Fixed(l.Writes[:])
}

// Digest is the first half of a SHA-256.
type Digest [16]byte

// LegID names a pin together with its home.
func LegID(home, pin wire.Ref) Digest {
	var room [128]byte
	return digest(appendRef(appendRef(room[:0], &home), &pin))
}

// appendRef is wire.Ref.Code, whose Coder would put the room on the heap.
func appendRef(b []byte, r *wire.Ref) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint16(b, r.Shard), r.Session[:]...), r.Op)
}

// NewLeg describes a pin's writes. Every reader gets it, so without the salt one could try values until the digest fits.
func NewLeg(id Digest, salt sig.PublicKey, writes []wire.Write) Leg {
	var room [512]byte
	b := append(room[:0], salt[:]...)
	for i := range writes {
		w, deletes := &writes[i], byte(0)
		if w.Delete {
			deletes = 1
		}
		b = appendBytes(append(binary.BigEndian.AppendUint16(b, w.Claim), deletes), w.Value)
	}
	return Leg{id, digest(b)}
}

func digest(b []byte) Digest {
	sum := sig.Sum(b)
	return Digest(sum[:])
}

// Write is a change to one record, which may be that of a Once id.
type Write struct {
	Name     []byte
	Version  uint64 // after the write
	Old, New []byte // nil if there is no value
}

func (w *Write) code(c *codec.Coder) {
	c.Bytes(&w.Name)
	codec.U64(c, &w.Version)
	codeValue(c, &w.Old)
	codeValue(c, &w.New)
}

func codeValue(c *codec.Coder, value *[]byte) {
	has := *value != nil
	if c.Bool(&has); has {
		c.Bytes(value)
	}
}

// Writes is a list that stays encoded, so that a witness need only copy it.
type Writes []byte

// Add appends a write. A witness does that for each one while the shard waits, so this goes without a Coder.
func (ws *Writes) Add(w Write) {
	b := binary.BigEndian.AppendUint64(appendBytes(*ws, w.Name), w.Version)
	*ws = appendValue(appendValue(b, w.Old), w.New)
}

func appendBytes(b, more []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(more))), more...)
}

func appendValue(b, value []byte) []byte {
	if value == nil {
		return append(b, 0)
	}
	return appendBytes(append(b, 1), value)
}

// All yields the writes, which point into the list.
func (ws Writes) All(yield func(Write) bool) {
	for c := codec.Reader(ws); len(c.Rest()) > 0; {
		var w Write
		if w.code(&c); c.Err() != nil || !yield(w) {
			return
		}
	}
}

// HasRecord reports whether any write is not that of a Once id.
func (ws Writes) HasRecord() bool {
	for w := range ws.All {
		if !wire.IsOnce(w.Name) {
			return true
		}
	}
	return false
}
