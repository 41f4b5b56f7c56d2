package ledger

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lists a batch's operations, and sorts them for the passes.

// A key's limits are not brought up to date during the second pass. So that is
// only for short values, and only in a batch that names at most this many records.
const maxNamed = 1 << 14

// listing is all that is known of a lane's operations before they run. Each list is in the order of the frames.
type listing struct {
	ops      []listed
	hashes   []hashed // of the names that they claim
	named    []named  // those names, up to one more than maxNamed
	searches []search // for the Once ids among them, one for an operation at most
	// Those for the first two passes.
	closing, opening []place
}

// place is an operation's: its frame among the batch's, and itself in the listing of that frame's lane.
type place struct{ frame, op uint32 }

// listed is an operation, or the broken end of a frame.
type listed struct {
	at     uint32 // in its frame's operations
	hashes uint32 // where its own begin
	claims uint16 // how many those are
	search uint16 // its own, plus one; or zero
	fate   fate
	// unlatches is set for a release in an unsigned frame that has its request's secret.
	unlatches bool
}

func (f *framed) number(op *listed) uint64 { return wire.NumberOf(f.ops[op.at:]) }

func (k *listing) hashesOf(op *listed) []hashed { return k.hashes[op.hashes:][:op.claims] }

// fate says what is left to do for an operation.
type fate uint8

const (
	inOrder   fate = iota // the third pass takes it, unless the first does
	unshared              // likewise, unless the second does
	senseless             // it is broken, or a request whose number does not rise
	done
)

// named is a record that an operation names.
type named struct {
	name     []byte
	hash, op uint32
}

// list reads the lane's operations.
func (l *lane) list() {
	for _, i := range l.frames {
		f := &l.work.frames[i]
		f.from = len(l.ops)
		for at := 0; at < len(f.ops); {
			length, last := l.op.ReadUnder(l.rules, f.ops[at:]), extend(&l.ops)
			if *last = (listed{at: uint32(at), fate: senseless}); length == 0 {
				break
			}
			l.note(f.session, &l.op, last, place{i, uint32(len(l.ops) - 1)})
			if at += length; len(f.tokens) > 0 {
				f.takeToken(&l.op, last)
			}
		}
		f.to = len(l.ops)
	}
}

// note gives the last listed operation its fate, and lists the names that it claims.
func (l *lane) note(s *session, op *wire.Op, last *listed, at place) {
	switch v := op.Verb; {
	case v == wire.Release || v == wire.Commit || v == wire.CommitIf:
		last.fate, l.closing = inOrder, append(l.closing, at)
		return
	case len(op.Claims) == 0 || v == wire.Look:
		last.fate = inOrder
		return
	case op.Number <= s.lastOp:
		return
	case wire.Outside(s.rights, op.Claims) != nil:
		last.fate = inOrder // or the place of its refusal in the part would show whether the record exists and is free
	case v == wire.Acquire || v == wire.Try || v.IsJob():
		last.fate, l.opening = unshared, append(l.opening, at)
	default:
		last.fate = inOrder
	}
	s.lastOp, last.hashes, last.claims = op.Number, uint32(len(l.hashes)), uint16(len(op.Claims))
	if name := op.Claims[0].Name; wire.IsOnce(name) { // ids sort first
		if last.fate = inOrder; len(l.searches) < maxNamed {
			l.searches = append(l.searches, l.ids.newSearch(name, l.firstID))
			last.search = uint16(len(l.searches))
		}
	}
	for i := range op.Claims {
		name := op.Claims[i].Name
		h := l.hash(name)
		if l.hashes = append(l.hashes, h); len(l.named) <= maxNamed {
			l.named = append(l.named, named{name, uint32(h.hash), at.op})
		}
	}
}

// findShared leaves operations that name the same record to the third pass. It reports whether there is a second.
func (l *Ledger) findShared() bool {
	lanes, total := l.lanes[:l.work.lanes], 0
	for _, n := range lanes {
		total += len(n.named)
	}
	if total == 0 || total > maxNamed {
		return false
	}
	size := 4 << bits.Len(uint(total))
	cells := slices.Grow(l.work.cells[:0], size)[:size]
	clear(cells)
	l.work.cells = cells
	for number, n := range lanes {
		for i := range n.named {
			this := &n.named[i]
			for at := int(this.hash) & (size - 1); ; at = (at + 1) & (size - 1) {
				cell := &cells[at]
				if cell.lane == 0 {
					*cell = nameCell{uint16(number + 1), uint16(i)}
					break
				}
				if theirs := lanes[cell.lane-1]; theirs.named[cell.named].same(this) {
					n.ops[this.op].fate, theirs.ops[theirs.named[cell.named].op].fate = inOrder, inOrder
					break
				}
			}
		}
	}
	return true
}

// nameCell is for findShared's hash table. It points at the first that has a name.
type nameCell struct {
	lane, named uint16 // the lane plus one
}

func (n *named) same(o *named) bool { return n.hash == o.hash && bytes.Equal(n.name, o.name) }

func (k *listing) emptyLists() {
	k.ops, k.hashes, k.named, k.searches = emptied(k.ops), emptied(k.hashes), emptied(k.named), emptied(k.searches)
	k.closing, k.opening = emptied(k.closing), emptied(k.opening)
}
