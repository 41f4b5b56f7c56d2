package wire

import (
	"crypto/sha256"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file holds the unsigned messages that get evidence to every witness.

// Custody is a step in handing over a piece of evidence. The sender repeats its
// offer, or the piece, until it hears Settled.
type Custody struct {
	Step  CustodyStep
	Piece sig.Hash // see Evidence.Hash
	Slot  string   // in an offer: what the receiver may already hold another piece for
}

// CustodyStep is what a Custody says.
type CustodyStep uint8

// The steps.
const (
	Offered CustodyStep = iota + 1
	Wanted
	Settled // the piece or its like is on disk, or will never be
)

// Code implements codec.Format.
func (m *Custody) Code(c *codec.Coder) {
	codec.U8(c, &m.Step)
	c.Fixed(m.Piece[:])
	c.String(&m.Slot)
}

// Hash names the piece in a Custody.
func (e *Evidence) Hash() sig.Hash { return sha256.Sum256(e.Piece) }

// Uncertified hands a witness a header that no certificate has followed, to compare with those that it has.
// A client repeats it until it hears Settled, with the header's digest as the Piece.
type Uncertified struct{ Header }

// Evidence carries one encoded piece of evidence, from anyone to a witness.
type Evidence struct{ Piece []byte }

// Code implements codec.Format.
func (e *Evidence) Code(c *codec.Coder) { c.Bytes(&e.Piece) }

// PortionBytes is the length of every portion of a piece but its last.
const PortionBytes = 4 << 20

// Portion is some of a piece that is too large for a client's message. The first may be
// empty, so that a sender can repeat it at no cost until the receiver fetches the rest.
type Portion struct {
	Piece        sig.Hash
	Size, Offset uint64
	Bytes        []byte
}

// Code implements codec.Format.
func (m *Portion) Code(c *codec.Coder) {
	c.Fixed(m.Piece[:])
	codec.U64(c, &m.Size)
	codec.U64(c, &m.Offset)
	c.Bytes(&m.Bytes)
}

// FetchPortion asks the sender of a Portion for another.
type FetchPortion struct {
	Piece  sig.Hash
	Offset uint64
}

// Code implements codec.Format.
func (m *FetchPortion) Code(c *codec.Coder) {
	c.Fixed(m.Piece[:])
	codec.U64(c, &m.Offset)
}

// From answers m from the piece that it names.
func (m *FetchPortion) From(piece []byte) *Portion {
	rest := piece[min(m.Offset, uint64(len(piece))):]
	return &Portion{Piece: m.Piece, Size: uint64(len(piece)), Offset: m.Offset, Bytes: rest[:min(len(rest), PortionBytes)]}
}

// Whole reports whether a piece travels in one message.
func Whole(piece []byte) bool { return len(piece) < MaxClientMessage-64 }

// Hand returns the answer to a Wanted.
func Hand(piece []byte, hash sig.Hash) Message {
	if Whole(piece) {
		return &Evidence{Piece: piece}
	}
	return &Portion{Piece: hash, Size: uint64(len(piece))}
}

// A Response has room for this much of a piece, which is over half of the largest. A Query
// gets the rest by adding RestOfPiece to the slot.
const (
	PiecePerResponse = 40 << 20
	RestOfPiece      = " rest"
)
