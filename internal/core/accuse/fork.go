package accuse

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// headers is a ring that holds the latest header seen for each slot.
type headers struct{ slots []*seenHeader }

// term is one coordinator's part in an epoch.
type term struct {
	epoch  wire.Epoch
	leader sig.PublicKey
}

func termOf(h *wire.Header) term { return term{h.Epoch, h.Leader} }

type seenHeader struct {
	wire.Header
	hash sig.Hash
}

func (hs headers) slot(index uint64) **seenHeader {
	return &hs.slots[index%uint64(len(hs.slots))]
}

// at returns the header with an index in like's epoch, or nil.
func (hs headers) at(like *wire.Header, index uint64) *seenHeader {
	if s := *hs.slot(index); s != nil && s.Index == index && s.Epoch == like.Epoch && s.Leader == like.Leader {
		return s
	}
	return nil
}

// shelf is where headers are looked up.
type shelf interface {
	at(like *wire.Header, index uint64) *seenHeader
}

func has(hs shelf, h *wire.Header) bool {
	s := hs.at(h, h.Index)
	return s != nil && s.Header == *h
}

func (hs headers) record(h *wire.Header, p wire.Position) {
	if !has(hs, h) {
		*hs.slot(h.Index) = &seenHeader{*h, p.Hash}
	}
}

// rival returns a header that cannot be on one chain with h, or nil.
func rival(hs shelf, h *wire.Header, p wire.Position) *seenHeader {
	if s := hs.at(h, h.Index); s != nil && s.hash != p.Hash {
		return s
	}
	if s := hs.at(h, h.Index-1); s != nil && s.hash != h.Prev {
		return s
	}
	if s := hs.at(h, h.Index+1); s != nil && s.Prev != p.Hash {
		return s
	}
	return nil
}

// Stored is given the header of each batch that enters the log.
func (a *Accuser) Stored(h *wire.Header, p wire.Position) {
	if a.loose.logged(h) && h.Epoch < a.view.Promise() {
		a.saving.owed = true
	}
	a.extend(h, p)
}

// extend puts a header in the chain. One that a failover has made void gives up its place, but its rival may be yet to come.
func (a *Accuser) extend(h *wire.Header, p wire.Position) {
	if old := *a.chain.slot(h.Index); old != nil && old.Index == h.Index && old.Epoch != h.Epoch {
		a.setAside(&old.Header, old.Position(a.File.ID))
	}
	a.chain.record(h, p)
}

// setAside keeps an unchecked header, but never in place of its signed copy.
func (a *Accuser) setAside(h *wire.Header, p wire.Position) {
	if a.loose.at(h, h.Index) == nil {
		a.keepLoose(h, p)
	}
}

// Saw is given every header that comes from a coordinator or a peer, unchecked.
func (a *Accuser) Saw(h *wire.Header, p wire.Position) {
	a.accuseOfFork(h, a.forksWith(h, p))
	switch base := a.view.Base(); {
	case h.Epoch == a.view.Promise() && h.Leader != a.view.Leader():
		a.checkUsurper(h)
	case h.Epoch > a.view.Promise() || a.chain.at(h, h.Index) != nil:
	case h.Epoch < a.view.Promise():
		a.setAside(h, p)
	case h.Index > base && h.Index <= base+a.MaxAhead:
		a.extend(h, p)
	}
}

// forksWith returns the forks that a header makes with what has been seen. Their signatures are unchecked.
func (a *Accuser) forksWith(h *wire.Header, p wire.Position) (forks []evidence.Exhibit) {
	for _, other := range [...]*seenHeader{rival(a.chain, h, p), rival(a.loose, h, p)} {
		if other != nil {
			forks = append(forks, evidence.NewFork(a.File, other.Header, *h))
		}
	}
	for _, other := range [...]*seenProposal{a.proposalAt(h, h.Index), a.proposalAt(h, h.Index+1)} {
		if other != nil && misfits(&other.Proposal, h, p.Hash) {
			forks = append(forks, &evidence.Misfit{Header: *h, Proposal: other.Proposal})
		}
	}
	return forks
}

// accuseOfFork acts on the forks, if any, in h's term, whose halves have all come from its leader or from peers.
func (a *Accuser) accuseOfFork(h *wire.Header, forks []evidence.Exhibit) {
	if len(forks) == 0 || termOf(h) == a.forked {
		return
	}
	if !a.prove(forks) {
		// The leader has spoilt one of the two, which came from it all the same.
		a.testify(evidence.WrongBatch, h)
	} else if h.Epoch == a.view.Promise() && a.view.Opened() {
		a.forked = termOf(h) // an earlier proof could not end the epoch
	}
}

// prove keeps the first of the forks that is a proof.
func (a *Accuser) prove(forks []evidence.Exhibit) bool {
	for _, fork := range forks {
		if v, err := evidence.Make(a.File, fork); err == nil {
			a.Custody.Keep(v)
			return true
		}
	}
	return false
}

// checkUsurper signs a finding if a coordinator has signed h in the epoch that another has opened.
func (a *Accuser) checkUsurper(h *wire.Header) {
	if h.Leader == a.view.Leader() || !a.view.Opened() || h.Epoch != a.view.Promise() {
		return
	}
	if !a.Custody.Testified(evidence.Against(h, evidence.Usurped), a.Witness) && verify.Header(a.File, h) == nil {
		a.testify(evidence.Usurped, h)
	}
}

// Uncertified compares a worker's header with the log and with all other headers, and then tells the worker, who repeats
// it until then. It may be anything, so it is not kept and leads to no finding unless it is signed.
func (a *Accuser) Uncertified(from core.Peer, h *wire.Header) {
	p := h.Position(a.File.ID)
	settle := func() {
		a.whenSaved(h, func() { a.env.Send(from, &wire.Custody{Step: wire.Settled, Piece: p.Hash}) })
	}
	// The leader has spoilt the signature on the worker's copy, which may need the true one for a proof.
	if logged := a.chain.at(h, h.Index); logged != nil && logged.hash == p.Hash && logged.Header != *h {
		a.env.Send(from, &wire.Uncertified{Header: logged.Header})
	}
	if h.Shard != a.Shard || termOf(h) == a.forked || has(a.chain, h) || has(a.loose, h) {
		settle()
		return
	}
	var signed bool
	var v *evidence.Verdict
	a.Custody.Beside(from, func() {
		if signed = verify.Header(a.File, h) == nil; !signed {
			return
		}
		if other := a.logged(h.Index); other != nil {
			v, _ = evidence.Make(a.File, evidence.NewFork(a.File, other.Header, *h)) // after a failover it is no fork
		}
	}, func() {
		if v != nil {
			a.Custody.Keep(v)
		} else if signed {
			if !a.prove(a.forksWith(h, p)) {
				a.checkUsurper(h)
			}
			a.keepLoose(h, p)
		}
		settle()
	})
}

// Recall refills the ring from the log, or a restart would hide a fork. It blocks.
func (a *Accuser) Recall() {
	last := a.view.SavedIndex()
	for index := last - min(last, a.MaxAhead); index <= last; index++ {
		if h := a.logged(index); h != nil {
			a.loose.logged(&h.Header)
			a.chain.record(&h.Header, h.Position(a.File.ID))
		}
	}
}

// logged reads a header from the disk, or returns nil. It blocks.
func (a *Accuser) logged(index uint64) *seenHeader {
	var b wire.Logged
	if batches, err := a.Log.Read(index, 0); err != nil || len(batches) == 0 || codec.Decode(batches[0], &b) != nil {
		return nil
	}
	return &seenHeader{Header: b.Header}
}
