package session

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Seer is the watcher of a Peek. It is shown the certified sight before it hears Ended.
type Seer interface{ Saw(wire.Sight, Source) }

func (r *Request) sighted(it Certified) (*Request, error) {
	seer, peeks := r.Watcher.(Seer)
	if !peeks || r.Op.Verb != wire.Peek || r.answer != 0 {
		return nil, ErrUnasked
	}
	sight, asked := it.Sight(), *r.Op.Rest
	if r.Trail != nil {
		asked.Nonce = r.Trail.nonce
	}
	if sight.Tag != asked.Tag() {
		return nil, ErrNotAsked
	}
	if r.answer = wire.Done; !r.finished {
		seer.Saw(sight, it.Source)
	}
	return r, nil
}

// ProvePeek is for the source of a sight.
func (s Source) ProvePeek(cluster sig.Hash) *wire.PeekProof {
	shown := new(Prover).show(s)
	return wire.NewPeekProof(cluster, &wire.Leaf{Item: shown.Item, Path: wire.Coded(shown.Path)}, shown.Place)
}
