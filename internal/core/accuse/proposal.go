package accuse

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds forks in which a half is a proposal. Proposals are kept only in memory, and not for
// long: nothing is stored or delivered without its header, so headers alone prove any fork that had an effect.

type seenProposal struct {
	wire.Proposal
	hash sig.Hash
}

func (a *Accuser) proposalSlot(index uint64) **seenProposal {
	return &a.proposals[index%uint64(len(a.proposals))]
}

// proposalAt returns the proposal with an index in like's term, or nil.
func (a *Accuser) proposalAt(like *wire.Header, index uint64) *seenProposal {
	if s := *a.proposalSlot(index); s != nil && s.Index == index && s.Epoch == like.Epoch && s.Leader == like.Leader {
		return s
	}
	return nil
}

// misfits reports whether a proposal contradicts the header of its own index or of the one before.
func misfits(p *wire.Proposal, h *wire.Header, header sig.Hash) bool {
	if p.Index == h.Index {
		return !p.Fits(h)
	}
	return p.Prev != header
}

// SawProposal is given every proposal that comes from a coordinator or a peer, unchecked, and its digest.
func (a *Accuser) SawProposal(p *wire.Proposal, hash sig.Hash) {
	like := p.Header()
	var forks []evidence.Exhibit
	known := a.proposalAt(&like, p.Index)
	if known != nil && known.hash == hash {
		return
	} else if known != nil {
		forks = append(forks, evidence.NewRivalProposals(a.File, known.Proposal, *p))
	}
	for _, hs := range [...]shelf{a.chain, a.loose} {
		for _, h := range [...]*seenHeader{hs.at(&like, p.Index), hs.at(&like, p.Index-1)} {
			if h != nil && misfits(p, &h.Header, h.hash) {
				forks = append(forks, &evidence.Misfit{Header: h.Header, Proposal: *p})
			}
		}
	}
	a.accuseOfFork(&like, forks)
	if base := a.view.Base(); known == nil && p.Epoch == a.view.Promise() && p.Leader == a.view.Leader() && p.Index > base && p.Index <= base+a.MaxAhead {
		*a.proposalSlot(p.Index) = &seenProposal{*p, hash}
	}
}

// Fetched is given each batch that a peer has stored. Its body may not be the one that the leader proposed here.
func (a *Accuser) Fetched(h *wire.Header, body *wire.Body) {
	if p := a.proposalAt(h, h.Index); p != nil && p.Fits(h) {
		if outline := body.Outline(); outline.HashWith(nil) != p.Body {
			a.accuseOfFork(h, []evidence.Exhibit{&evidence.Misfit{Header: *h, Proposal: p.Proposal, Outline: &outline}})
		}
	}
}
