package vectors

import (
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// proposal is that of header(), which the leader signs after the edits.
func proposal(edits ...func(*wire.Proposal)) wire.Proposal {
	return proposedBy(leader, with(new(header()).Proposal(label("proposed")), edits...))
}

func proposedBy(key *sig.PrivateKey, p wire.Proposal) wire.Proposal {
	p.Leader = key.Public()
	p.Signature = key.Sign(p.Digest(id))
	return p
}

func proposals() []piece { return slices.Concat(rivalProposals(), misfits(), badProposals()) }

func rivalProposals() []piece {
	a := proposal()
	rival := func(edits ...func(*wire.Proposal)) wire.Proposal {
		return proposal(append(edits, func(p *wire.Proposal) { p.Body = label("rival") })...)
	}
	pair := func(a, b wire.Proposal) *evidence.RivalProposals { return evidence.NewRivalProposals(x.File, a, b) }
	return []piece{
		proves("two bodies", pair(a, rival()), header(), evidence.Forked, ""),
		proves("two file versions", pair(a, proposal(func(p *wire.Proposal) { p.FileVersion++ })), header(), evidence.Forked, ""),
		fails("one proposal twice", pair(a, a), "no-cheat"),
		fails("the wrong order", &evidence.RivalProposals{First: pair(a, rival()).Second, Second: pair(a, rival()).First}, "no-cheat"),
		fails("two indexes", pair(a, rival(func(p *wire.Proposal) { p.Index++ })), "no-cheat"),
		fails("two epochs", pair(a, rival(func(p *wire.Proposal) { p.Epoch++ })), "no-cheat"),
		fails("two shards", pair(a, rival(func(p *wire.Proposal) { p.Shard++ })), "no-cheat"),
		fails("two leaders", pair(a, proposedBy(standby, rival())), "no-cheat"),
		fails("an altered rival", pair(a, with(a, func(p *wire.Proposal) { p.Rules++ })), "unsigned"),
		fails("no coordinator's", pair(proposedBy(outsider, a), proposedBy(outsider, rival())), "unsigned"),
	}
}

func misfits() []piece {
	body := wire.Body{
		Frames: []wire.Frame{frame(1, now, acquire(record))}, Notices: []wire.Notice{notice(2)}, Grants: []wire.Contested{contested(waited)}, Room: []wire.RoomNotice{roomNotice(0)},
	}
	h, outline := batch(body).Header, body.Outline()
	own := func(p *wire.Proposal) { p.Body = outline.HashWith(nil) }
	next := func(p *wire.Proposal) { p.Index++ }
	versioned := func(p *wire.Proposal) { p.FileVersion++ }
	misfit := func(p wire.Proposal, o *wire.Outline) *evidence.Misfit {
		return &evidence.Misfit{Header: h, Proposal: p, Outline: o}
	}
	forked := func(name string, e *evidence.Misfit) piece { return proves(name, e, h, evidence.Forked, "") }
	last := header(func(h *wire.Header) { h.Index = math.MaxUint64 })
	return []piece{
		forked("a header with another file version", misfit(proposal(own, versioned), nil)),
		forked("a header with other rules", misfit(proposal(own, func(p *wire.Proposal) { p.Rules++ }), nil)),
		forked("a header with another parent", misfit(proposal(own, func(p *wire.Proposal) { p.Prev = label("rival") }), nil)),
		forked("a header with another body", misfit(proposal(), &outline)),
		forked("the next proposal names another parent", misfit(proposal(next), nil)),
		fails("a proposal and its own header", misfit(proposal(own), nil), "no-cheat"),
		fails("a proposal and its own header, with the outline", misfit(proposal(own), &outline), "no-cheat"),
		fails("another body, without the outline", misfit(proposal(), nil), "no-cheat"),
		fails("an outline that is not needed", misfit(proposal(versioned), &outline), "no-cheat"),
		fails("a header and its child's proposal", misfit(proposal(next, func(p *wire.Proposal) { p.Prev = h.Digest(id) }), nil), "no-cheat"),
		fails("a header and its parent's proposal", misfit(proposal(func(p *wire.Proposal) { p.Index-- }), nil), "no-cheat"),
		fails("a header and a proposal two apart", misfit(proposal(next, next), nil), "no-cheat"),
		fails("a proposal whose index wraps around", &evidence.Misfit{Header: last, Proposal: proposal(func(p *wire.Proposal) { p.Index = 0 })}, "no-cheat"),
		fails("a header of another epoch", misfit(proposal(func(p *wire.Proposal) { p.Epoch++ }), nil), "no-cheat"),
		fails("a header of another shard", misfit(proposal(func(p *wire.Proposal) { p.Shard++ }), nil), "no-cheat"),
		fails("a header of another leader", misfit(proposedBy(standby, proposal()), nil), "no-cheat"),
		fails("an honest pair with another body's outline", misfit(proposal(own), new(wire.Outline)), "unsigned"),
		fails("a header and an altered proposal", misfit(with(proposal(own), versioned), nil), "unsigned"),
		fails("a proposal and an altered header", with(misfit(proposal(own), nil), func(e **evidence.Misfit) { (*e).Header.Rules++ }), "unsigned"),
	}
}

func badProposals() []piece {
	of := func(body wire.Body) evidence.BadProposal {
		b := batch(body)
		return evidence.BadProposal{Proposed: wire.Proposed{Proposal: proposedBy(leader, b.Header.Proposal(b.Header.Body)), Body: b.Body}}
	}
	swapped := []wire.Frame{frame(2, now), frame(3, now-1, acquire(record))}
	reordered := of(wire.Body{Frames: swapped})
	return []piece{
		proves("a reordered body", &reordered, header(), evidence.Reordered, string(record)),
		proves("a body with a forged notice", new(of(wire.Body{Notices: []wire.Notice{notice(5)}})), header(), evidence.ForgedNotice, ""),
		proves("a body with too few view changes", new(of(wire.Body{ViewChanges: []wire.ViewChange{viewChange(0)}})), header(), evidence.FalseOpening, ""),
		fails("an honest body", new(of(wire.Body{Frames: swapped[:1], ViewChanges: []wire.ViewChange{viewChange(0), viewChange(1), viewChange(3)}})), "no-cheat"),
		fails("a body with grants", new(of(wire.Body{Frames: swapped, Grants: []wire.Contested{contested(waited)}})), "unsigned"),
		fails("an honest proposal over another body", new(with(of(wire.Body{}), func(e *evidence.BadProposal) { e.Body = reordered.Body })), "unsigned"),
		fails("an altered proposal", new(with(reordered, func(e *evidence.BadProposal) { e.Proposal.Index++ })), "unsigned"),
	}
}
