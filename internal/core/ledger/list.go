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

// listing is all that is known of a batch's operations before they run. Each list is in the order of the frames.
type listing struct {
	ops      []listed
	hashes   []hashed // of the names that they claim
	named    []named  // those names, up to one more than maxNamed
	searches []search // for the Once ids among them, one for an operation at most
	cells    []uint16 // for findShared
	// Places in ops, for each pass.
	closing, opening, rest []uint32
}

// listed is an operation, or the broken end of a frame.
type listed struct {
	number uint64
	frame  uint32
	at     uint32 // in its frame's operations
	hashes uint32 // where its own begin
	claims uint16 // how many those are
	search uint16 // its own, plus one; or zero
	fate   fate
}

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

// list reads the operations of the batch's ith frame.
func (l *Ledger) list(i int) {
	w, op := &l.work, &l.op
	for f, at := &w.frames[i], 0; at < len(f.ops); {
		length := op.ReadUnder(l.rules, f.ops[at:])
		last := extend(&w.ops)
		if *last = (listed{number: op.Number, frame: uint32(i), at: uint32(at), fate: senseless}); length == 0 {
			return
		}
		l.note(f.session, op, last)
		at += length
	}
}

// note gives the last listed operation its fate, and lists the names that it claims.
func (l *Ledger) note(s *session, op *wire.Op, last *listed) {
	w := &l.work
	place := uint32(len(w.ops) - 1)
	switch v := op.Verb; {
	case v == wire.Release || v == wire.Commit:
		last.fate, w.closing = inOrder, append(w.closing, place)
		return
	case len(op.Claims) == 0 || v == wire.Look:
		last.fate = inOrder
		return
	case op.Number <= s.lastOp:
		return
	case v == wire.Acquire || v == wire.Try || v.IsJob():
		last.fate, w.opening = unshared, append(w.opening, place)
	default:
		last.fate = inOrder
	}
	s.lastOp, last.hashes, last.claims = op.Number, uint32(len(w.hashes)), uint16(len(op.Claims))
	if name := op.Claims[0].Name; wire.IsOnce(name) { // ids sort first
		if last.fate = inOrder; len(w.searches) < maxNamed {
			w.searches = append(w.searches, l.ids.newSearch(name, l.firstID))
			last.search = uint16(len(w.searches))
		}
	}
	for i := range op.Claims {
		name := op.Claims[i].Name
		h := l.hash(name)
		if w.hashes = append(w.hashes, h); len(w.named) <= maxNamed {
			w.named = append(w.named, named{name, uint32(h.hash), place})
		}
	}
}

// findShared leaves operations that name the same record to the third pass. It reports whether there is a second.
func (l *Ledger) findShared() bool {
	w := &l.work
	if len(w.named) == 0 || len(w.named) > maxNamed {
		return false
	}
	// A hash table, in which a cell has the place of the first with a name, plus one.
	size := 8 << bits.Len(uint(len(w.named)))
	w.cells = slices.Grow(w.cells[:0], size)[:size]
	clear(w.cells)
	for i := range w.named {
		this := &w.named[i]
		for at := int(this.hash) & (size - 1); ; at = (at + 1) & (size - 1) {
			if w.cells[at] == 0 {
				w.cells[at] = uint16(i + 1)
				break
			}
			if other := &w.named[w.cells[at]-1]; other.hash == this.hash && bytes.Equal(other.name, this.name) {
				w.ops[this.op].fate, w.ops[other.op].fate = inOrder, inOrder
				break
			}
		}
	}
	w.opening = slices.DeleteFunc(w.opening, func(i uint32) bool { return w.ops[i].fate != unshared })
	return true
}

// findRest lists what the first two passes have left.
func (k *listing) findRest() {
	for i := range k.ops {
		if k.ops[i].fate != done {
			k.rest = append(k.rest, uint32(i))
		}
	}
}

func (k *listing) forget() {
	k.ops, k.hashes, k.named, k.searches = emptied(k.ops), emptied(k.hashes), emptied(k.named), emptied(k.searches)
	k.closing, k.opening, k.rest = emptied(k.closing), emptied(k.opening), emptied(k.rest)
}
