package ledger

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lists a batch's operations, and sorts them for the three passes.

// A key's limits are not brought up to date during the second pass. So that is
// only for short values, and only in a batch that names at most this many records.
const maxNamed = 1 << 14

// listing is all that is known of a batch's operations before they run. Each list is in the order of the frames.
type listing struct {
	ops   []listed
	named []named  // the names that they claim, up to one more than maxNamed
	cells []uint16 // for findShared: the first in named that has a name, plus one
}

// listed is an operation, or the broken end of a frame.
type listed struct {
	frame *framed
	at    uint32 // in its operations
	fate  fate
	// unlatches is set for a release in an unsigned frame that has its request's secret.
	unlatches bool
}

// fate says what is left to do for an operation.
type fate uint8

const (
	inOrder   fate = iota // the third pass takes it
	closing               // likewise, unless the first does
	unshared              // likewise, unless the second does
	senseless             // it is broken, or a request whose number does not rise
	done
)

// named is a record that an operation names.
type named struct {
	name     []byte
	hash, op uint32
}

// list reads the batch's operations.
func (l *Ledger) list() {
	k := &l.listing
	for i := range l.work.frames {
		f := &l.work.frames[i]
		for at := 0; at < len(f.ops); {
			length, last := l.op.ReadUnder(l.rules, f.ops[at:]), extend(&k.ops)
			if *last = (listed{frame: f, at: uint32(at), fate: senseless}); length == 0 {
				break
			}
			l.note(f.session, &l.op, last)
			if at += length; len(f.tokens) > 0 {
				f.takeToken(&l.op, last)
			}
		}
	}
}

// note gives the last listed operation its fate, and lists the names that it claims.
func (l *Ledger) note(s *session, op *wire.Op, last *listed) {
	switch v := op.Verb; {
	case v == wire.Release || v == wire.Commit || v == wire.CommitIf:
		last.fate = closing
		return
	case !asks(op):
		last.fate = inOrder
		return
	case op.Number <= s.lastOp:
		return
	case wire.Outside(s.rights, op.Claims) != nil:
		last.fate = inOrder // or the place of its refusal in the part would show whether the record exists and is free
	case (v == wire.Acquire || v == wire.Try || v.IsJob()) && !wire.IsOnce(op.Claims[0].Name): // ids sort first
		last.fate = unshared
	default:
		last.fate = inOrder
	}
	s.lastOp = op.Number
	for k, i := &l.listing, 0; i < len(op.Claims) && len(k.named) <= maxNamed; i++ {
		name := op.Claims[i].Name
		k.named = append(k.named, named{name, uint32(l.hash(name).hash), uint32(len(k.ops) - 1)})
	}
}

// findShared leaves operations that name the same record to the third pass. It reports whether there is a second.
func (k *listing) findShared() bool {
	if len(k.named) == 0 || len(k.named) > maxNamed {
		return false
	}
	size := 4 << bits.Len(uint(len(k.named)))
	k.cells = slices.Grow(k.cells[:0], size)[:size]
	clear(k.cells)
	for i := range k.named {
		this := &k.named[i]
		for at := int(this.hash) & (size - 1); ; at = (at + 1) & (size - 1) {
			if k.cells[at] == 0 {
				k.cells[at] = uint16(i + 1)
				break
			}
			if first := &k.named[k.cells[at]-1]; first.hash == this.hash && bytes.Equal(first.name, this.name) {
				k.ops[this.op].fate, k.ops[first.op].fate = inOrder, inOrder
				break
			}
		}
	}
	return true
}
