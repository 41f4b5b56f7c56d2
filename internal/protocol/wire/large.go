package wire

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// OfferOverhead is what a relay counts for beside its frame, which bounds their number too.
const OfferOverhead = 768

// Large reports whether a frame is too large for the share of OfferBytes that one of so many witnesses has.
func (f *Frame) Large(witnesses int) bool { return f.Size()+OfferOverhead > OfferBytes/witnesses }

// Named offers a witness's large frames without their bytes. Coordinators of rules 1 cannot read it.
type Named struct{ Frames []FrameName }

// FrameName lets the leader tell whether it has a frame, or the log does.
type FrameName struct {
	Session SessionID
	Number  uint64
	Digest  sig.Hash
}

// Name returns the frame's name.
func (f *Frame) Name() FrameName { return FrameName{f.Session, f.Number, f.Digest()} }

// Code implements codec.Format.
func (f *FrameName) Code(c *codec.Coder) {
	f.Session.Code(c)
	codec.U64(c, &f.Number)
	c.Fixed(f.Digest[:])
}

// Code implements codec.Format.
func (m *Named) Code(c *codec.Coder) { codec.List(c, &m.Frames, (*FrameName).Code) }

// FetchFrame asks the leader or a witness for a frame that it has named. With no digest, it only says that the leader has heard a Named.
type FetchFrame struct{ Digest sig.Hash }

// Code implements codec.Format.
func (m *FetchFrame) Code(c *codec.Coder) { c.Fixed(m.Digest[:]) }

// Piece is some of the operations of a large frame, which a leader sends ahead of their batch.
type Piece struct {
	Frame  sig.Hash
	At, Of uint32 // where Bytes begin, and the length of all
	Bytes  []byte
}

// Code implements codec.Format.
func (m *Piece) Code(c *codec.Coder) {
	c.Fixed(m.Frame[:])
	codec.U32(c, &m.At)
	codec.U32(c, &m.Of)
	c.Bytes(&m.Bytes)
	c.Require(m.Of <= MaxOps && uint64(m.At)+uint64(len(m.Bytes)) <= uint64(m.Of), "piece outside its frame")
}

// Abridged is a Proposed without the operations of some frames that its receiver has.
type Abridged struct {
	Proposal Proposal
	Gaps     []Gap
	Rest     []byte // of the body, after the last gap
	// Whole is not sent.
	Whole *Proposed
}

// Gap is a piece of a body, and the frame whose operations follow it.
type Gap struct {
	Before []byte
	Frame  sig.Hash
}

// Code implements codec.Format.
func (a *Abridged) Code(c *codec.Coder) {
	a.Proposal.Code(c)
	codec.List(c, &a.Gaps, func(g *Gap, c *codec.Coder) {
		c.Bytes(&g.Before)
		c.Fixed(g.Frame[:])
	})
	c.Bytes(&a.Rest)
}

// Abridge leaves out some of a batch's frames, which must be in its order.
func Abridge(b *Proposed, frames []*Frame) *Abridged {
	a := &Abridged{Proposal: b.Proposal, Rest: b.Body, Whole: b}
	for _, f := range frames {
		if before, after, found := bytes.Cut(a.Rest, f.Ops); found {
			a.Gaps, a.Rest = append(a.Gaps, Gap{before, f.digest}), after
		}
	}
	return a
}

// Restore is given each gap's operations. It fails for a body that could not have been sent whole.
func (a *Abridged) Restore(ops [][]byte) (*Proposed, bool) {
	pieces, size := [][]byte{}, len(a.Rest)
	for i, g := range a.Gaps {
		pieces, size = append(pieces, g.Before, ops[i]), size+len(g.Before)+len(ops[i])
	}
	if size > MaxMessage-1<<10 {
		return nil, false
	}
	return &Proposed{Proposal: a.Proposal, Body: slices.Concat(append(pieces, a.Rest)...)}, true
}
