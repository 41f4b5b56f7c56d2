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

// ReceivePortion adds to a piece, and asks for what follows.
func (k *Keeper) ReceivePortion(from core.Peer, m *wire.Portion) {
	sender := from
	if from.Role.IsClient() {
		sender = core.Peer{Role: from.Role, Key: from.Key}
	}
	a := k.assemblies[sender]
	switch {
	case a == nil && m.Offset == 0 && m.Size <= evidence.MaxSize:
		a = &assembly{from: from, Portion: wire.Portion{Piece: m.Piece, Size: m.Size}}
		k.assemblies[sender] = a
	case a == nil || a.from != from || a.Piece != m.Piece || m.Offset != uint64(len(a.Bytes)) ||
		uint64(len(m.Bytes)) != min(wire.PortionBytes, a.Size-m.Offset):
		return
	}
	a.Bytes, a.grewAt = append(a.Bytes, m.Bytes...), k.view.Now()
	if have := uint64(len(a.Bytes)); have >= a.Size {
		delete(k.assemblies, sender)
		k.ReceivePiece(from, &wire.Evidence{Piece: a.Bytes})
	} else if from.Role != core.Abroad { // that link is one-way
		k.env.Send(from, &wire.FetchPortion{Piece: a.Piece, Offset: have})
	}
}

// dropStalled makes way for the sender's next offer.
func (k *Keeper) dropStalled() {
	patience := portionWithin * time.Duration(len(k.File.Shards[k.Shard].Witnesses))
	maps.DeleteFunc(k.assemblies, func(_ core.Peer, a *assembly) bool { return k.view.Now()-a.grewAt > patience })
}
