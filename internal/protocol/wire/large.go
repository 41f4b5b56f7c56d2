package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// OfferOverhead is what a relay counts for beside its frame, which bounds their number too.
const OfferOverhead = 768

// Large reports whether a frame is too large for the share of OfferBytes that one of so many witnesses has.
func (f *Frame) Large(witnesses int) bool { return f.Size()+OfferOverhead > OfferBytes/witnesses }

// Named offers a witness's large frames without their bytes, to the leader and to its peers.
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

// FetchFrame asks a witness for a frame that it has named. With no digest, it only says that the leader has heard a Named.
type FetchFrame struct{ Digest sig.Hash }

// Code implements codec.Format.
func (m *FetchFrame) Code(c *codec.Coder) { c.Fixed(m.Digest[:]) }

// Kept tells the leader that a witness has been given a copy of a large frame.
type Kept struct{ Digest sig.Hash }

// Code implements codec.Format.
func (m *Kept) Code(c *codec.Coder) { c.Fixed(m.Digest[:]) }
