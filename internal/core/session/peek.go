package session

import "github.com/lockledger/lockledger/internal/protocol/wire"

// Seer is the watcher of a Peek. It is shown the certified sight before it hears Ended.
type Seer interface{ Saw(wire.Sight) }

func (r *Request) sighted(it *wire.Item) (*Request, error) {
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
		seer.Saw(sight)
	}
	return r, nil
}
