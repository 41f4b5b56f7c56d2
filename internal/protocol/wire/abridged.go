package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file lets a batch leave out the frames that a witness already has.

// Fingerprint stands for every byte of a frame. A digest would not do, since it leaves out the signature.
type Fingerprint sig.Hash

// Fingerprint hashes the frame's digest and signature.
func (f *Frame) Fingerprint() Fingerprint {
	var b [len(f.digest) + len(f.Signature)]byte
	copy(b[copy(b[:], f.digest[:]):], f.Signature[:])
	return Fingerprint(sig.Sum(b[:]))
}

// Code implements codec.Format.
func (p *Fingerprint) Code(c *codec.Coder) { c.Fixed(p[:]) }

// Encode returns a body's encoding, in which its ith frame lies between bounds[i] and bounds[i+1].
func (b *Body) Encode() (encoded []byte, bounds []int) {
	c := codec.Writer(make([]byte, 0, b.Size()))
	if len(b.Frames) > 0 {
		bounds = make([]int, 0, len(b.Frames)+1)
		c.Tag(sectionFrames)
		codec.List(&c, &b.Frames, func(f *Frame, c *codec.Coder) {
			bounds = append(bounds, len(c.Rest()))
			f.Code(c)
		})
		bounds = append(bounds, len(c.Rest()))
	}
	b.codeRest(&c)
	return c.Rest(), bounds
}

// Abridged is a Proposed without some frames, which the leader takes its receiver to have.
type Abridged struct {
	Proposal Proposal
	Gaps     []Gap
	Rest     []byte // of the body, after the last gap
	// Patient says that copies would cost the leader more than a short wait for the relays.
	Patient bool
	// Whole is not sent.
	Whole *Proposed
}

// Gap is a piece of a body, and the frame that follows it.
type Gap struct {
	Before []byte
	Frame  Fingerprint
}

// Code implements codec.Format.
func (a *Abridged) Code(c *codec.Coder) {
	a.Proposal.Code(c)
	codec.List(c, &a.Gaps, func(g *Gap, c *codec.Coder) {
		c.Bytes(&g.Before)
		g.Frame.Code(c)
	})
	c.Bytes(&a.Rest)
	c.Bool(&a.Patient)
}

// Restore is given each gap's frame. It fails for a body that could not have been sent whole.
func (a *Abridged) Restore(frames []*Frame) (*Proposed, bool) {
	size := len(a.Rest)
	for i, g := range a.Gaps {
		size += len(g.Before) + frames[i].Size()
	}
	if size > maxOfBatch {
		return nil, false
	}
	c := codec.Writer(make([]byte, 0, size))
	for i, g := range a.Gaps {
		c.Fixed(g.Before)
		frames[i].Code(&c)
	}
	c.Fixed(a.Rest)
	return &Proposed{Proposal: a.Proposal, Body: c.Rest()}, true
}

// Lacks asks the leader for Copies of frames that it has left out of a batch.
type Lacks struct {
	Index  uint64
	Frames []Fingerprint
}

// Code implements codec.Format.
func (m *Lacks) Code(c *codec.Coder) {
	codec.U64(c, &m.Index)
	codec.List(c, &m.Frames, (*Fingerprint).Code)
}

// Copies passes frames from one server to another, apart from any offer or batch. Long ones take a link's bulk queue.
type Copies struct{ Frames []Frame }

// Code implements codec.Format.
func (m *Copies) Code(c *codec.Coder) { codec.List(c, &m.Frames, (*Frame).Code) }
