package witness

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lets the witnesses make a stop with no coordinator, so that a provider cannot block its own replacement.
// One of them proposes the epoch's new-view batch, and each completes the header from its own replay. Nobody signs
// either. The echoes and the view changes keep the epoch safe, as they do against a leader that lies.

// The coordinators get so many epochs to make a stop.
const triesWithLeader = 2

// proposerOf returns the position of the witness that view changes name in place of a leader, or -1.
func proposerOf(l wire.Leader) int {
	if l.Key != (sig.PublicKey{}) {
		return -1
	}
	return int(l.Boot) - 1
}

// orProposer returns the election's choice of a leader, which may be nil, unless the witnesses should do without one.
// Those that are up take turns to propose, but not one that has missed this epoch, since it may hear nobody.
// Coordinators keep every other epoch, since only they can serve clients.
func (w *Witness) orProposer(choice *wire.Leader) *wire.Leader {
	s := &w.stopping
	if !w.handsOver() || choice != nil && (s.tries < triesWithLeader || proposerOf(w.epoch.leader) >= 0) {
		return choice
	}
	for i := range w.peers {
		if n := (int(w.promise()/2%wire.Epoch(len(w.peers))) + i) % len(w.peers); n == w.me || w.Hears(n) && w.peers[n].Promise == w.promise() {
			return &wire.Leader{Boot: wire.Run(n + 1)}
		}
	}
	return choice
}

// sendViewChange sends the witness's view change to whoever is to open the epoch.
func (w *Witness) sendViewChange(v *wire.ViewChange) {
	switch n := proposerOf(w.epoch.leader); {
	case n < 0:
		w.toLeader(v)
	case n == w.me:
		w.collect(n, v)
	default:
		w.env.Send(core.Witness(n), v)
	}
}

// collect takes a view change that names this witness. Each is repeated until its sender has the batch, and so is the proposal.
func (w *Witness) collect(from int, v *wire.ViewChange) {
	e := &w.epoch
	if v.Epoch != w.promise() || proposerOf(v.Leader) != w.me {
		return
	}
	if e.proposed != nil {
		if from != w.me {
			w.env.Send(core.Witness(from), e.proposed)
		}
		return
	}
	e.viewChanges[from] = v
	if viewChanges := w.enoughForStop(); viewChanges != nil {
		body, parent := &wire.Body{ViewChanges: viewChanges}, verify.Highest(viewChanges).Tip
		e.proposed = &wire.Proposed{Body: codec.Append(nil, body), Proposal: wire.Proposal{
			FileVersion: w.File.Version, Rules: w.File.MaxRules(), Shard: w.Shard, Epoch: v.Epoch, Index: parent.Index + 1, Prev: parent.Hash, Body: body.Hash(),
		}}
		w.toPeers(e.proposed)
		w.receiveLeaderless(e.proposed)
	}
}

// enoughForStop returns view changes that make a stop, or that open an epoch in which the log's stop can be signed. Otherwise it returns nil.
func (w *Witness) enoughForStop() []wire.ViewChange {
	var useful []wire.ViewChange
	for _, v := range w.epoch.viewChanges {
		if own := w.vote.ViewChange.Order; v != nil && (w.hasStop() || own != nil && v.Order != nil && v.Order.File == own.File) {
			useful = append(useful, *v)
		}
	}
	return verify.EnoughOf(w.shard, useful)
}

// receiveLeaderless takes a proposal from a witness.
func (w *Witness) receiveLeaderless(m *wire.Proposed) {
	h := m.Proposal.Header()
	if !h.Leaderless() || h.Shard != w.Shard || w.standing.Standing == wire.Resuming {
		return
	}
	if h.Epoch > w.promise() || h.Epoch == w.promise() && !w.epoch.opened {
		w.receiveNewView(w.newPending(m))
	}
}

// completeLeaderless gives a batch the header that its replay has found.
func (w *Witness) completeLeaderless(b *pending, result *ledger.Result) {
	h := b.Header
	b.Parsed.Grants = result.Grants
	h.Body, h.Root = b.Parsed.Hash(), result.Tree.Root()
	w.giveHeader(b, &h, h.Position(w.File.ID))
	b.Body, b.whole = b.Parsed.AddGrants(b.proposed.Body), true
}
