package evidence

import (
	"bytes"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds the proofs that rest on a proposal. Without them a leader could lie in a proposal, and never sign its header.

// RivalProposals is two proposals that one coordinator signed for one index in one epoch. They ascend by digest.
type RivalProposals struct{ First, Second wire.Proposal }

// NewRivalProposals puts two proposals in order.
func NewRivalProposals(f *cluster.File, a, b wire.Proposal) *RivalProposals {
	if p, q := a.Digest(f.ID), b.Digest(f.ID); bytes.Compare(p[:], q[:]) > 0 {
		a, b = b, a
	}
	return &RivalProposals{a, b}
}

// Code implements codec.Format.
func (e *RivalProposals) Code(c *codec.Coder) {
	e.First.Code(c)
	e.Second.Code(c)
}

func (e *RivalProposals) epoch() wire.Epoch { return e.First.Epoch }

func (e *RivalProposals) check(f *cluster.File) (*Verdict, error) {
	a, b := e.First.Header(), e.Second.Header()
	p, q := e.First.Digest(f.ID), e.Second.Digest(f.ID)
	if Against(&a, Forked) != Against(&b, Forked) || a.Index != b.Index || bytes.Compare(p[:], q[:]) >= 0 {
		return nil, ErrNoCheat
	}
	if verify.Proposal(f, &e.First) != nil || verify.Proposal(f, &e.Second) != nil {
		return nil, ErrUnsigned
	}
	return forked(f, &a, p, q, "both proposals")
}

// Misfit is a header and a proposal that one coordinator signed in one epoch, and that cannot be on one chain.
// Either they have the same index and differ, or the proposal is the next and names another parent.
type Misfit struct {
	Header   wire.Header
	Proposal wire.Proposal
	// Outline is that of the header's body. It is given only if the two differ in nothing but their bodies.
	Outline *wire.Outline
}

// Code implements codec.Format.
func (e *Misfit) Code(c *codec.Coder) {
	e.Header.Code(c)
	e.Proposal.Code(c)
	codec.Optional(c, &e.Outline, (*wire.Outline).Code)
}

func (e *Misfit) epoch() wire.Epoch { return e.Header.Epoch }

func (e *Misfit) check(f *cluster.File) (*Verdict, error) {
	h, p := &e.Header, &e.Proposal
	name, rival := h.Digest(f.ID), p.Digest(f.ID)
	var differ bool
	switch {
	case e.Outline != nil:
		differ = p.Fits(h) && e.Outline.HashWith(nil) != p.Body
	case p.Index == h.Index:
		differ = !p.Fits(h)
	case p.Index > h.Index && p.Index-h.Index == 1:
		differ, rival = p.Prev != name, p.Prev
	}
	if !differ || Against(h, Forked) != Against(new(p.Header()), Forked) {
		return nil, ErrNoCheat
	}
	if verify.Header(f, h) != nil || verify.Proposal(f, p) != nil || e.Outline != nil && e.Outline.Hash() != h.Body {
		return nil, ErrUnsigned
	}
	return forked(f, h, name, rival, "the header and the proposal")
}

// BadProposal is a signed proposal with the body that it names, which fails the checks that need no log.
type BadProposal struct{ wire.Proposed }

func (e *BadProposal) epoch() wire.Epoch { return e.Proposal.Epoch }

func (e *BadProposal) check(f *cluster.File) (*Verdict, error) {
	body, err := verify.ProposedBody(&e.Proposed)
	if err != nil || verify.Proposal(f, &e.Proposal) != nil {
		return nil, ErrUnsigned
	}
	return badBody(f, new(e.Proposal.Header()), body, "the batch's proposal")
}
