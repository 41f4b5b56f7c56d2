package wire

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// This file takes the steps of a record's only ticket on its packed entry. Those are most of what a node does.
// Each gives what package lock would, and leaves the content of a write to the caller.

// AloneStep is a step that draws and grants a ticket.
type AloneStep struct {
	Kind  lock.Kind
	Mode  lock.Mode
	Claim uint16
	Op    uint64
}

// Mode is that of the entry's ticket.
func (p *Packed) Mode() lock.Mode { return lock.Mode(p[0] & 15) }

// Prev is the hash of the entry before.
func (p *Packed) Prev() *sig.Hash { return (*sig.Hash)(p[1:]) }

// Op is the number of the entry's request.
func (p *Packed) Op() uint64 { return be.Uint64(p[101:]) }

// DrawAlone turns the last entry of a record with no open ticket, whose hash it is given, into the next.
func (p *Packed) DrawAlone(s AloneStep, hash *sig.Hash, sent int64) {
	var open, exclusive uint64
	switch s.Kind {
	case lock.Taken:
		open, exclusive = 1, uint64(s.Mode-lock.Shared)
	case lock.Applied:
		p.raiseVersion() // first, since a restored floor goes by Next
	}
	p[0] = kindAndMode(lock.Step{Kind: s.Kind, Mode: s.Mode})
	p.Prev().Set(hash)
	be.PutUint64(p[73:], be.Uint64(p[73:])+1)
	be.PutUint64(p[81:], 1<<32|open)      // Ticket, Oldest
	be.PutUint64(p[89:], exclusive<<32|1) // OldestExclusive, Granted
	be.PutUint32(p[97:], uint32(open))    // Holders
	be.PutUint64(p[101:], s.Op)
	be.PutUint16(p[109:], s.Claim)
	be.PutUint64(p[111:], uint64(max(int64(be.Uint64(p[111:])), sent)))
}

// CloseAlone turns the grant of a record's only ticket, whose hash it is given, into that ticket's end.
func (p *Packed) CloseAlone(kind lock.Kind, hash *sig.Hash) {
	p[0] = kindAndMode(lock.Step{Kind: kind, Mode: p.Mode()})
	p.Prev().Set(hash)
	be.PutUint64(p[85:], 0) // Oldest, OldestExclusive
	be.PutUint32(p[97:], 0) // Holders
	if kind == lock.Written {
		p.raiseVersion()
	}
}

func (p *Packed) raiseVersion() { be.PutUint64(p[65:], max(p.versionAndFloor())+1) }

// PackedGrant is Grant for an entry that is packed. Complete must follow.
func (w *PartWriter) PackedGrant(e, predecessor *Packed, k *Content) {
	b := w.addGrant(e.Kind(), predecessor, k)
	b[0] = e[0]
	be.PutUint64(b[1:], e.ticket(81))
	*(*[10]byte)(b[9:]) = [10]byte(e[101:]) // Op, Claim
	*(*[8]byte)(b[19:]) = [8]byte(e[111:])  // LatestSend
	(*Packed)(b[27:]).Set(predecessor)
}
