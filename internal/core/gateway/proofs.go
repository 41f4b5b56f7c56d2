package gateway

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/custody"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes a worker's proof as a witness would, and hands it on, since the worker may have no route to them.

// proofs has at most one piece of each key on its way in, and one being checked.
type proofs struct {
	arriving custody.Assemblies
	checking map[sig.PublicKey]bool
}

// takeProof may drop a message, since the worker repeats its offer until that is settled.
func (g *Gateway) takeProof(from core.Peer, m wire.Message) {
	if g.proofs.checking[from.Key] {
		return
	}
	switch m := m.(type) {
	case *wire.Custody:
		g.env.Send(from, &wire.Custody{Step: wire.Wanted, Piece: m.Piece})
	case *wire.Portion:
		if whole := g.proofs.arriving.Add(g.env, from, m, g.now); whole != nil {
			g.checkProof(from, whole)
		}
	case *wire.Evidence:
		g.checkProof(from, m)
	}
}

func (g *Gateway) checkProof(from core.Peer, m *wire.Evidence) {
	var v *evidence.Verdict
	var err error
	answer := &wire.Custody{Step: wire.Settled}
	g.proofs.checking[from.Key] = true
	g.env.Go(func() {
		answer.Piece = m.Hash()
		v, err = evidence.Check(g.file.Load(), m.Piece)
	}, func() {
		delete(g.proofs.checking, from.Key)
		if err == nil && v.Kind == evidence.KindProof {
			g.uplink.HandOn(v)
		}
		g.env.Send(from, answer)
	})
}
