package wire

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// A leader sends each batch in two messages, so that the witnesses can run it while the leader does.
// The first has all that the leader chooses, and the second what follows from that by the rules.

// Proposal is what a coordinator signs for a batch before it has run it. It fixes all of the header and
// the body except the root and the grants, so only one header can both fit it and pass a replay.
type Proposal struct {
	FileVersion uint32
	Rules       uint16
	Shard       uint16
	Epoch       Epoch
	Index       uint64
	Leader      sig.PublicKey
	Prev        sig.Hash // the previous header's digest
	Body        sig.Hash // of the body without its grants
	Signature   sig.Signature
}

func (p *Proposal) signed(c *codec.Coder) {
	codec.U32(c, &p.FileVersion)
	codec.U16(c, &p.Rules)
	codec.U16(c, &p.Shard)
	codec.U64(c, &p.Epoch)
	codec.U64(c, &p.Index)
	c.Fixed(p.Leader[:])
	c.Fixed(p.Prev[:])
	c.Fixed(p.Body[:])
}

// Code implements codec.Format.
func (p *Proposal) Code(c *codec.Coder) {
	p.signed(c)
	c.Fixed(p.Signature[:])
}

// Digest is what the leader signs, and the proposal's name.
func (p *Proposal) Digest(cluster sig.Hash) sig.Hash {
	return digest("lockledger/2/proposal", cluster, p.signed)
}

// Header returns the fields that the proposal shares with its header. Body, Root and Signature are zero.
func (p *Proposal) Header() Header {
	return Header{FileVersion: p.FileVersion, Rules: p.Rules, Shard: p.Shard, Epoch: p.Epoch, Index: p.Index, Leader: p.Leader, Prev: p.Prev}
}

// Fits reports whether h agrees with the proposal in the fields that they share. It does not compare their bodies.
func (p *Proposal) Fits(h *Header) bool {
	shared := *h
	shared.Body, shared.Root, shared.Signature = sig.Hash{}, sig.Hash{}, sig.Signature{}
	return shared == p.Header()
}

// Proposal returns the unsigned proposal of a header, given the hash of its body without the grants.
func (h *Header) Proposal(body sig.Hash) Proposal {
	return Proposal{FileVersion: h.FileVersion, Rules: h.Rules, Shard: h.Shard, Epoch: h.Epoch, Index: h.Index, Leader: h.Leader, Prev: h.Prev, Body: body}
}

// Proposed is a proposal with its encoded Body, which has no grants.
type Proposed struct {
	Proposal Proposal
	Body     []byte
}

// Code implements codec.Format.
func (m *Proposed) Code(c *codec.Coder) {
	m.Proposal.Code(c)
	c.Bytes(&m.Body)
	c.Require(len(m.Body) <= MaxBody, "batch too large")
}

// Completion follows a Proposed once the leader has run the batch.
type Completion struct {
	Header Header
	Grants []Contested
	// Whole is not sent. It returns the batch that the two messages make, for tests and drills that stand between a leader and its links.
	Whole func() *Batch
}

// Code implements codec.Format.
func (m *Completion) Code(c *codec.Coder) {
	m.Header.Code(c)
	codec.List(c, &m.Grants, (*Contested).Code)
	c.Require(len(m.Grants) <= MaxContested, "too many grants")
}

// AddGrants returns the body's encoding, given that of the body without its grants.
func (b *Body) AddGrants(proposed []byte) []byte {
	if len(b.Grants) == 0 {
		return proposed
	}
	from := func(tag uint8) []byte {
		return codec.Append(nil, codec.Func(func(c *codec.Coder) { b.codeFrom(c, tag) }))
	}
	return slices.Concat(proposed[:len(proposed)-len(from(sectionGrants+1))], from(sectionGrants))
}

// HashWith returns the hash of the body if it had these grants in place of its own.
func (o *Outline) HashWith(grants []Contested) sig.Hash {
	other := *o
	other.Rest.Grants = grants
	return other.Hash()
}
