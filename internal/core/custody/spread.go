package custody

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// An offer that gets no answer is repeated after this long.
const offerAgain = 200 * time.Millisecond

// handover is what one peer is not known to hold. Pieces go one at a time.
type handover struct {
	run    wire.Run // a peer's new run may have lost its disk, and is offered everything
	owed   []*piece
	nextAt time.Duration
}

func (h *handover) add(p *piece) { h.owed, h.nextAt = append(h.owed, p), 0 }

func (h *handover) find(hash sig.Hash) int {
	return slices.IndexFunc(h.owed, func(p *piece) bool { return p.hash == hash })
}

// next returns the newest piece that can convict, or else the newest. So neither a
// backlog nor a stream of reports holds up a conviction.
func (h *handover) next() *piece {
	for _, p := range slices.Backward(h.owed) {
		if p.Kind.Convicts() {
			return p
		}
	}
	return h.owed[len(h.owed)-1]
}

// export is the first proof against a coordinator in this shard. Other shards
// cannot answer, so it goes to them again and again, ever less often.
type export struct {
	piece  *piece
	at     time.Duration
	sent   int
	offset uint64 // of the next portion
}

func (k *Keeper) export(p *piece) {
	n := k.File.Coordinator(p.Accused) // a change may have removed it
	if p.Kind != evidence.KindProof || p.Shard != k.Shard || n < 0 {
		return
	}
	if x := &k.abroad[n]; x.piece == nil {
		x.piece = p
	}
}

// next returns what to send now. Portions go apart, or they would overflow the link's queue.
func (x *export) next(now time.Duration) wire.Message {
	encoded := x.piece.Piece
	var m wire.Message = &wire.Evidence{Piece: encoded}
	if !wire.Whole(encoded) {
		m = (&wire.FetchPortion{Piece: x.piece.hash, Offset: x.offset}).From(encoded)
		if x.offset += wire.PortionBytes; x.offset < uint64(len(encoded)) {
			x.at = now + offerAgain
			return m
		}
	}
	x.at, x.sent, x.offset = now+time.Second<<min(x.sent, 10), x.sent+1, 0
	return m
}

func (k *Keeper) offer() {
	now := k.view.Now()
	if len(k.kept) == 0 {
		return
	}
	for n := range k.abroad {
		if x := &k.abroad[n]; x.piece != nil && now >= x.at {
			m := x.next(now)
			for shard := range uint16(len(k.File.Shards)) {
				if shard != k.Shard {
					k.env.Send(core.Counterpart(shard), m)
				}
			}
		}
	}
	for n := range k.spread {
		h := &k.spread[n]
		run, up := k.view.Peer(n)
		if !up {
			continue
		}
		if run != h.run {
			*h = handover{run: run, owed: slices.Clone(k.kept)}
		}
		if len(h.owed) > 0 && now >= h.nextAt {
			p := h.next()
			h.nextAt = now + offerAgain
			k.env.Send(core.Witness(n), &wire.Custody{Step: wire.Offered, Piece: p.hash, Slot: p.Slot()})
		}
	}
}

// ReceiveCustody takes a step of a handover, in either direction.
func (k *Keeper) ReceiveCustody(from core.Peer, m *wire.Custody) {
	if m.Step == wire.Offered {
		if p := k.bySlot[m.Slot]; p == nil {
			k.env.Send(from, &wire.Custody{Step: wire.Wanted, Piece: m.Piece})
		} else if p.saved {
			k.env.Send(from, &wire.Custody{Step: wire.Settled, Piece: m.Piece})
		}
		return
	}
	if from.Role != cluster.Witness {
		return
	}
	h := &k.spread[from.N]
	switch i := h.find(m.Piece); {
	case i < 0:
	case m.Step == wire.Wanted:
		// A large message gets the time to cross a slow link before its piece is offered again.
		handed := wire.Hand(h.owed[i].Piece, m.Piece)
		h.nextAt += time.Duration(wire.Size(handed)>>20) * time.Second
		k.env.Send(from, handed)
	default:
		h.owed, h.nextAt = slices.Delete(h.owed, i, i+1), 0
	}
}

// ServePortion gives a peer more of a piece that it is owed.
func (k *Keeper) ServePortion(peer int, m *wire.FetchPortion) {
	h := &k.spread[peer]
	if i := h.find(m.Piece); i >= 0 {
		k.env.Send(core.Witness(peer), m.From(h.owed[i].Piece))
	}
}
