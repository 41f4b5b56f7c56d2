package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Inquiry asks a witness whether frames that were sent after its Horizon may pass the writes that wait there.
type Inquiry struct{ Frames []Inquired }

// Inquired is all that a witness must know of a frame to answer.
type Inquired struct {
	Digest sig.Hash
	Sends  []LatestSend
}

// LatestSend is when a frame's last request for a record was sent.
type LatestSend struct {
	Name []byte
	Sent int64
}

// Code implements codec.Format.
func (m *Inquiry) Code(c *codec.Coder) {
	codec.List(c, &m.Frames, func(f *Inquired, c *codec.Coder) {
		c.Fixed(f.Digest[:])
		codec.List(c, &f.Sends, func(s *LatestSend, c *codec.Coder) {
			c.Bytes(&s.Name)
			codec.U64(c, &s.Sent)
		})
	})
}

// Size estimates the length of the encoding.
func (f *Inquired) Size() int {
	n := len(f.Digest) + 4
	for _, s := range f.Sends {
		n += len(s.Name) + 12
	}
	return n
}

// Clearance answers an Inquiry.
type Clearance struct{ Frames []Cleared }

// Cleared says whether a frame may pass.
type Cleared struct {
	Digest sig.Hash
	Passes bool
}

// Code implements codec.Format.
func (m *Clearance) Code(c *codec.Coder) {
	codec.List(c, &m.Frames, func(f *Cleared, c *codec.Coder) {
		c.Fixed(f.Digest[:])
		c.Bool(&f.Passes)
	})
}
