package session

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ballot joins checked receipts to the countersignatures that come apart from them.
type ballot struct {
	waiting []certified
	votes   map[uint64]*wire.Certificate // by batch
	unused  []*wire.Part
}

func (s *Session) awaitVotes(from core.Peer, d *wire.Delivery) {
	b, first := &s.ballot, new(wire.Part)
	if n := len(b.unused) - 1; n >= 0 {
		first, b.unused = b.unused[n], b.unused[:n]
	}
	parts, err := verify.DeliveryInto(first, d)
	if err != nil {
		s.refuse(from, d, err)
		return
	}
	b.waiting = append(b.waiting, certified{d, parts})
	s.countVotes()
}

func (s *Session) receiveVote(m *wire.Countersigned) {
	b := &s.ballot
	if m.Index <= s.header.Index {
		return
	}
	if b.votes == nil {
		b.votes = map[uint64]*wire.Certificate{}
	}
	if b.votes[m.Index] == nil {
		b.votes[m.Index] = &wire.Certificate{Epoch: m.Epoch}
	}
	if c := b.votes[m.Index]; len(c.Signers) < s.file.Shards[s.Shard].Quorum() {
		c.Add(m.Countersignature)
		s.countVotes()
	}
}

func (s *Session) countVotes() {
	for b := &s.ballot; len(b.waiting) > 0; b.waiting = slices.Delete(b.waiting, 0, 1) {
		next := b.waiting[0]
		index := next.delivery.Header.Index
		c := b.votes[index]
		if c == nil || len(c.Signers) < s.file.Shards[s.Shard].Quorum() {
			return
		}
		delete(b.votes, index)
		if next.delivery.Certificate = *c; verify.Certified(s.file, next.delivery) == nil {
			s.accept(core.Coordinator(s.link.leader), &next)
		}
		b.unused = append(b.unused, next.parts[0])
	}
}
