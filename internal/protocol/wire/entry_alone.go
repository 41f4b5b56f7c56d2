package wire

import (
	"github.com/lockledger/lockledger/internal/base/prefetch"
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

// Ticket is that of the entry's step.
func (p *Packed) Ticket() uint64 { return p.ticket(81) }

// TookAlone reports whether the entry drew and granted this ticket while no other was open.
func (p *Packed) TookAlone(ticket uint64) bool {
	return p.Kind() == lock.Taken && p.Ticket() == ticket && p.ticket(85) == ticket
}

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

// PackedGrant is Grant for an entry that DrawAlone has made. Complete must follow.
func (w *PartWriter) PackedGrant(e, predecessor *Packed, k *Content) {
	b := w.addGrant(e.Kind(), predecessor, k)
	e.putAlone(b)
	(*Packed)(b[27:]).Set(predecessor)
}

// ShortGrant is PackedGrant for a step that writes nothing, given the record's name and short value in one piece.
func (w *PartWriter) ShortGrant(e, predecessor *Packed, both []byte, nameLen int) {
	const nameAt, between = grantSize + 4, 1 + 4
	content, start := (*sig.Hash)(predecessor.Content()), len(w.buf)
	end := start + nameAt + between + len(both)
	if w.repeats(content) {
		end = start + grantSize
	}
	if end > cap(w.buf) {
		w.grow(end - start)
	}
	w.buf, w.granted = w.buf[:end], true
	w.leaves = append(w.leaves, sig.Hash{})
	w.content.Set(content)
	b := w.buf[start:]
	e.putAlone((*[grantSize]byte)(b))
	if (*Packed)(b[27:]).Set(predecessor); len(b) > grantSize {
		be.PutUint32(b[grantSize:], uint32(nameLen))
		rest := b[nameAt+nameLen:]
		rest[0] = 1
		be.PutUint32(rest[1:], uint32(len(both)-nameLen))
		copy(b[nameAt:], both[:nameLen])
		copy(rest[between:], both[nameLen:])
	}
	prefetch.Grown(w.buf, len(b))
}

// putAlone writes the step of a grant that DrawAlone has made.
func (p *Packed) putAlone(b *[grantSize]byte) {
	b[0] = p[0]
	be.PutUint64(b[1:], be.Uint64(p[73:])-1)
	*(*[16]byte)(b[9:]) = [16]byte(p[101:]) // Op, Claim and LatestSend, in two pieces that need no call
	*(*[2]byte)(b[25:]) = [2]byte(p[117:])
}
