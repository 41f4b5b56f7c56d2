package custody

import (
	"maps"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes in pieces that are too large for one message.

// A portion gets the time to cross a link of a MiB a second, once for each witness, since all may be fetching it.
const portionWithin = wire.PortionBytes >> 20 * time.Second

// assembly is the start of a piece. A key has one at a time, which bounds their memory and lets no key shut out another.
type assembly struct {
	from core.Peer
	wire.Portion
	grewAt time.Duration
}

// Assemblies has the pieces that are on their way in, by sender.
type Assemblies map[core.Peer]*assembly

// ReceivePortion takes a piece with its last portion.
func (k *Keeper) ReceivePortion(from core.Peer, m *wire.Portion) {
	if whole := k.assemblies.Add(k.env, from, m, k.view.Now()); whole != nil {
		k.ReceivePiece(from, whole)
	}
}

// Add adds to a piece, and asks for what follows. It returns the piece once that is whole.
func (all Assemblies) Add(env core.Env, from core.Peer, m *wire.Portion, now time.Duration) *wire.Evidence {
	sender := from
	if from.Role.IsClient() {
		sender = core.Peer{Role: from.Role, Key: from.Key}
	}
	a := all[sender]
	switch {
	case a == nil && m.Offset == 0 && m.Size <= evidence.MaxSize:
		a = &assembly{from: from, Portion: wire.Portion{Piece: m.Piece, Size: m.Size}}
		all[sender] = a
	case a == nil || a.from != from || a.Piece != m.Piece || m.Offset != uint64(len(a.Bytes)) ||
		uint64(len(m.Bytes)) != min(wire.PortionBytes, a.Size-m.Offset):
		return nil
	}
	a.Bytes, a.grewAt = append(a.Bytes, m.Bytes...), now
	if have := uint64(len(a.Bytes)); have >= a.Size {
		delete(all, sender)
		return &wire.Evidence{Piece: a.Bytes}
	} else if from.Role != core.Abroad { // that link is one-way
		env.Send(from, &wire.FetchPortion{Piece: a.Piece, Offset: have})
	}
	return nil
}

// DropStalled makes way for the sender's next offer.
func (all Assemblies) DropStalled(witnesses int, now time.Duration) {
	maps.DeleteFunc(all, func(_ core.Peer, a *assembly) bool { return now-a.grewAt > portionWithin*time.Duration(witnesses) })
}
