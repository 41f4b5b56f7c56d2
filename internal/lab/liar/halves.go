package liar

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Halves returns the two messages in which a coordinator sends a batch. The
// proposal keeps the batch's flaws: a body that it does not name, or a false signature.
func Halves(leader *cluster.Member, b *wire.Batch) (*wire.Proposed, *wire.Completion) {
	proposed := &wire.Proposed{Proposal: b.Header.Proposal(b.Header.Body), Body: b.Body}
	completion := &wire.Completion{Header: b.Header, Whole: func() *wire.Batch { return b }}
	if body, err := verify.Body(b); err == nil && len(body.Grants) > 0 {
		completion.Grants, body.Grants = body.Grants, nil
		proposed.Proposal.Body, proposed.Body = body.Hash(), codec.Append(nil, body)
	}
	if verify.Header(leader.File, &b.Header) == nil {
		proposed.Proposal.Signature = leader.Key.Sign(proposed.Proposal.Digest(leader.File.ID))
	}
	return proposed, completion
}

// halving is an Env that sends a whole batch as its halves, so that most cheats need not know of them.
type halving struct {
	core.Env
	leader *cluster.Member
}

func (e halving) Send(to core.Peer, m wire.Message) {
	if b, ok := m.(*wire.Batch); ok {
		var proposed *wire.Proposed
		proposed, m = Halves(e.leader, b)
		e.Env.Send(to, proposed)
	}
	e.Env.Send(to, m)
}

// keptBack names a proposal of the honest core that waits for its header. A cheat can rewrite only a batch of which nothing has left.
type keptBack struct {
	to    core.Peer
	index uint64
}
